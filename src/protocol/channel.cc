#include "protocol/channel.h"

#include <spdlog/spdlog.h>

#include <utility>

namespace flowdisk {

Channel::Channel(std::unique_ptr<Connection> connection, Callbacks callbacks)
    : connection_(std::move(connection)) {
  set_callbacks(std::move(callbacks));
  connection_->set_handler(*this);
}

void Channel::set_callbacks(Callbacks callbacks) {
  callbacks_ = std::make_shared<Callbacks>(std::move(callbacks));
}

void Channel::send(MessageType type, ByteSpan body, const Payload& payload) {
  FLOWDISK_CHECK(payload.data.size() <= kMaxFragmentBytes);
  FrameHeader header{.wire_version = kWireVersion,
                     .type = type,
                     .body_bytes = static_cast<uint32_t>(body.size()),
                     .data_bytes = static_cast<uint32_t>(payload.data.size()),
                     .data_checksum = payload.checksum};
  header.checksum = compute_frame_checksum(header, body);
  connection_->send(view_bytes(header));
  if (body.size() > kMaxFrameBodyBytes) {
    // The size can depend on a peer's input. The peer refuses the header and closes the connection.
    spdlog::error("a frame of type {} has body_bytes {}; the limit is {}", std::to_underlying(type),
                  body.size(), kMaxFrameBodyBytes);
    return;
  }
  connection_->send(body);
  if (!payload.data.empty()) {
    connection_->send(payload.data);
  }
}

void Channel::send(MessageType type, const google::protobuf::MessageLite& message,
                   const Payload& payload) {
  const std::string body = message.SerializeAsString();
  send(type, std::as_bytes(std::span(body)), payload);
}

void Channel::handle_connected() {
  if (const auto callbacks = callbacks_; callbacks->on_connected) {
    callbacks->on_connected();
  }
}

void Channel::handle_drained() {
  if (const auto callbacks = callbacks_; callbacks->on_drained && !is_closed_) {
    callbacks->on_drained();
  }
}

void Channel::handle_closed(const Error& error) {
  if (std::exchange(is_closed_, true)) {
    return;
  }
  const auto callbacks = callbacks_;
  callbacks->on_closed(error);
}

void Channel::handle_data(ByteSpan bytes) {
  const std::weak_ptr<void> token = lifetime_.get_token();
  // A callback may destroy `decoder_` with the channel.
  const std::shared_ptr<FrameDecoder> decoder = decoder_;
  decoder->consume(bytes);
  const Result<> decoded = decoder->take_frames([&](Frame& frame) {
    if (is_closed_) {
      return false;
    }
    const auto callbacks = callbacks_;
    if (const Result<> handled = callbacks->on_frame(frame); !handled && !token.expired()) {
      handle_closed(handled.error());
    }
    return !token.expired();
  });
  if (!decoded && !token.expired()) {
    handle_closed(decoded.error());
  }
}

}  // namespace flowdisk
