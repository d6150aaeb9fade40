// The fixed newstyle handshake of one connection.
#pragma once

#include <string>
#include <vector>

#include "base/error.h"
#include "nbd/wire.h"
#include "runtime/network.h"

namespace flowdisk::nbd {

struct ExportDescription {
  /// The empty name selects the export too.
  std::string name;
  uint64_t size_bytes = 0;
  bool is_read_only = false;
  /// If not empty, the export has the context `kDirtyBitmapPrefix` with this name.
  std::string bitmap_name;
};

struct NegotiatedFeatures {
  bool has_structured_replies = false;
  bool has_allocation_context = false;
  bool has_bitmap_context = false;
};

class Handshake {
 public:
  enum class State { kInProgress, kComplete, kAborted };

  /// Sends the greeting. The references outlive the handshake.
  Handshake(Connection& connection, const ExportDescription& description);

  /// Consumes a prefix of `bytes`. After an error the caller closes the connection.
  Result<State> consume(ByteSpan& bytes);
  const NegotiatedFeatures& get_features() const { return features_; }

 private:
  enum class Field { kClientFlags, kOptionHeader, kOptionData };

  Result<State> handle_field(ByteSpan bytes);
  Result<State> handle_option(ByteSpan data);
  Result<State> handle_export_name(ByteSpan data);
  State handle_info(ByteSpan data);
  void handle_meta_context(ByteSpan data);
  /// Sends the error reply if the option is malformed or names another export.
  bool validate_option(const Decoder& decoder, std::string_view export_name);
  bool is_export_name(std::string_view name) const;
  uint16_t get_export_flags() const;
  void send_reply(OptionReply type, const Encoder& data = Encoder());
  void send_error(OptionReply type, std::string_view message);

  Connection& connection_;
  const ExportDescription& description_;
  NegotiatedFeatures features_;
  uint32_t client_flags_ = 0;
  Option option_{};
  uint32_t option_count_ = 0;
  Field field_ = Field::kClientFlags;
  size_t field_size_ = sizeof(client_flags_);
  std::vector<std::byte> field_bytes_;
};

}  // namespace flowdisk::nbd
