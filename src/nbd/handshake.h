// The fixed newstyle handshake of one connection.
#pragma once

#include <string>
#include <vector>

#include "base/error.h"
#include "base/types.h"
#include "nbd/wire.h"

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

inline constexpr uint32_t kMaxOptionBytes = 64 * kKiB;

/// The state between two fields of the client. It is a part of the inflight log's format.
struct HandshakeProgress {
  enum class Field : uint8_t { kClientFlags, kOptionHeader, kOptionData };

  NegotiatedFeatures features;
  Field field = Field::kClientFlags;
  uint32_t field_size = sizeof(uint32_t);
  uint32_t client_flags = 0;
  Option option{};
  uint32_t option_count = 0;
};

class Handshake {
 public:
  enum class State { kInProgress, kComplete, kAborted };
  using SendCallback = Callback<void(ByteSpan)>;

  /// `description` outlives the handshake.
  Handshake(SendCallback send_bytes, const ExportDescription& description,
            HandshakeProgress progress)
      : send_bytes_(std::move(send_bytes)), description_(description), progress_(progress) {}

  void send_greeting();
  /// Consumes a prefix of `bytes`. After an error the caller closes the connection.
  Result<State> consume(ByteSpan& bytes);
  const HandshakeProgress& get_progress() const { return progress_; }
  /// Returns the consumed bytes that `get_progress` does not reflect.
  ByteSpan get_partial_field() const { return field_bytes_; }

 private:
  using Field = HandshakeProgress::Field;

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

  SendCallback send_bytes_;
  const ExportDescription& description_;
  HandshakeProgress progress_;
  std::vector<std::byte> field_bytes_;
};

}  // namespace flowdisk::nbd
