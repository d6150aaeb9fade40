#pragma once

#include <google/protobuf/message_lite.h>

#include <cstring>
#include <memory>
#include <optional>
#include <vector>

#include "base/buffer.h"
#include "base/checksum.h"
#include "base/lifetime.h"
#include "protocol/frame.h"
#include "runtime/network.h"

namespace flowdisk {

/// Data with the checksum that its origin computed.
struct Payload {
  Buffer data;
  uint32_t checksum = 0;

  static Payload create(Buffer data) {
    const uint32_t checksum = compute_crc32c(data.span());
    return {std::move(data), checksum};
  }
};

/// A received frame whose checksums are verified.
struct Frame {
  MessageType type;
  /// Valid during the callback only.
  ByteSpan body;
  Payload payload;

  /// Returns nothing if the body does not have the size of `Body`.
  template <typename Body>
  std::optional<Body> decode() const {
    if (body.size() != sizeof(Body)) {
      return std::nullopt;
    }
    Body value;
    std::memcpy(&value, body.data(), sizeof(Body));
    return value;
  }

  bool parse(google::protobuf::MessageLite& message) const {
    return message.ParseFromArray(body.data(), static_cast<int>(body.size()));
  }
};

/// Frames over one connection. Any callback may destroy the channel as its last action.
class Channel final : private ConnectionHandler {
 public:
  struct Callbacks {
    /// An error closes the channel and is passed to `on_closed`.
    Callback<Result<>(Frame&)> on_frame;
    /// The last callback. A malformed frame gives `ErrorCode::kCorrupt`.
    Callback<void(const Error&)> on_closed;
    /// Optional.
    Task on_connected;
    /// Optional: the send queue is empty.
    Task on_drained;
  };

  Channel(std::unique_ptr<Connection> connection, Callbacks callbacks);

  void send(MessageType type, ByteSpan body, const Payload& payload = {});
  void send(MessageType type, const google::protobuf::MessageLite& message,
            const Payload& payload = {});

  /// Frames that were already received are still delivered after reading is disabled.
  void set_reading(bool is_enabled) { connection_->set_reading(is_enabled); }
  size_t get_queued_bytes() const { return connection_->get_queued_bytes(); }
  const Identity& get_peer() const { return connection_->get_peer(); }

  /// Replaces the callbacks. Allowed inside a callback.
  void set_callbacks(Callbacks callbacks);

 private:
  void handle_connected() override;
  void handle_data(ByteSpan bytes) override;
  void handle_drained() override;
  void handle_closed(const Error& error) override;

  /// Consumes a prefix of `bytes`. Returns true when `header_`, `body_` and `data_` are whole.
  Result<bool> assemble_frame(ByteSpan& bytes);
  Result<> deliver_frame();

  std::unique_ptr<Connection> connection_;
  /// Shared with each running callback, which may destroy the channel or replace the callbacks.
  std::shared_ptr<Callbacks> callbacks_;
  bool is_closed_ = false;
  FrameHeader header_{};
  size_t header_received_bytes_ = 0;
  std::vector<std::byte> body_;
  Buffer data_;
  size_t data_received_bytes_ = 0;
  Lifetime lifetime_;
};

}  // namespace flowdisk
