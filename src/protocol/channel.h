#pragma once

#include <memory>

#include "base/lifetime.h"
#include "protocol/frame_decoder.h"

namespace flowdisk {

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
  void set_traffic_class(TrafficClass value) { connection_->set_traffic_class(value); }
  size_t get_queued_bytes() const { return connection_->get_queued_bytes(); }
  bool is_handshaking() const { return connection_->is_handshaking(); }
  const Identity& get_peer() const { return connection_->get_peer(); }

  /// Replaces the callbacks. Allowed inside a callback.
  void set_callbacks(Callbacks callbacks);

 private:
  void handle_connected() override;
  std::shared_ptr<StreamDecoder> get_decoder() override { return decoder_; }
  void handle_data(ByteSpan bytes) override;
  void handle_drained() override;
  void handle_closed(const Error& error) override;

  std::unique_ptr<Connection> connection_;
  /// Shared with each running callback, which may destroy the channel or replace the callbacks.
  std::shared_ptr<Callbacks> callbacks_;
  bool is_closed_ = false;
  const std::shared_ptr<FrameDecoder> decoder_ = std::make_shared<FrameDecoder>();
  Lifetime lifetime_;
};

}  // namespace flowdisk
