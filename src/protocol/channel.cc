#include "protocol/channel.h"

#include <algorithm>
#include <array>

#include "base/byte_prefix.h"

namespace flowdisk {
namespace {

/// A body buffer above this size is released after its frame.
constexpr size_t kRetainedBodyBytes = 4 * kKiB;

uint32_t compute_frame_checksum(const FrameHeader& header, ByteSpan body) {
  return compute_crc32c(body, compute_crc32c(view_bytes(header).subspan(sizeof(header.checksum))));
}

Result<> validate_header(const FrameHeader& header) {
  if (header.wire_version != kWireVersion) {
    return make_error(ErrorCode::kCorrupt, "frame has wire_version {}, expected {}",
                      header.wire_version, kWireVersion);
  }
  if (header.body_bytes > kMaxFrameBodyBytes || header.data_bytes > kMaxFragmentBytes) {
    return make_error(ErrorCode::kCorrupt,
                      "frame has body_bytes {} and data_bytes {}; the limits are {} and {}",
                      header.body_bytes, header.data_bytes, kMaxFrameBodyBytes, kMaxFragmentBytes);
  }
  return {};
}

}  // namespace

Channel::Channel(std::unique_ptr<Connection> connection, Callbacks callbacks)
    : connection_(std::move(connection)) {
  set_callbacks(std::move(callbacks));
  connection_->set_handler(*this);
}

void Channel::set_callbacks(Callbacks callbacks) {
  callbacks_ = std::make_shared<Callbacks>(std::move(callbacks));
}

void Channel::send(MessageType type, ByteSpan body, const Payload& payload) {
  FLOWDISK_CHECK(body.size() <= kMaxFrameBodyBytes && payload.data.size() <= kMaxFragmentBytes);
  FrameHeader header{.wire_version = kWireVersion,
                     .type = type,
                     .body_bytes = static_cast<uint32_t>(body.size()),
                     .data_bytes = static_cast<uint32_t>(payload.data.size()),
                     .data_checksum = payload.checksum};
  header.checksum = compute_frame_checksum(header, body);
  connection_->send(view_bytes(header));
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
  while (!bytes.empty() && !is_closed_) {
    const Result<bool> is_whole = assemble_frame(bytes);
    if (!is_whole) {
      handle_closed(is_whole.error());
      return;
    }
    if (!*is_whole) {
      return;
    }
    const Result<> delivered = deliver_frame();
    if (token.expired()) {
      return;
    }
    if (!delivered) {
      handle_closed(delivered.error());
      return;
    }
    body_.clear();
    if (body_.capacity() > kRetainedBodyBytes) {
      body_.shrink_to_fit();
    }
  }
}

Result<bool> Channel::assemble_frame(ByteSpan& bytes) {
  if (header_received_bytes_ < sizeof(header_)) {
    const ByteSpan part = take_prefix(bytes, sizeof(header_) - header_received_bytes_);
    std::ranges::copy(part, reinterpret_cast<std::byte*>(&header_) + header_received_bytes_);
    header_received_bytes_ += part.size();
    if (header_received_bytes_ < sizeof(header_)) {
      return false;
    }
    if (const Result<> valid = validate_header(header_); !valid) {
      return std::unexpected(valid.error());
    }
    data_ = header_.data_bytes > 0 ? Buffer::allocate(header_.data_bytes) : Buffer();
  }
  const ByteSpan body_part = take_prefix(bytes, header_.body_bytes - body_.size());
  body_.insert(body_.end(), body_part.begin(), body_part.end());
  const ByteSpan data_part = take_prefix(bytes, header_.data_bytes - data_received_bytes_);
  std::ranges::copy(data_part, data_.data() + data_received_bytes_);
  data_received_bytes_ += data_part.size();
  return body_.size() == header_.body_bytes && data_received_bytes_ == header_.data_bytes;
}

Result<> Channel::deliver_frame() {
  header_received_bytes_ = 0;
  data_received_bytes_ = 0;
  if (compute_frame_checksum(header_, body_) != header_.checksum ||
      compute_crc32c(data_.span()) != header_.data_checksum) {
    return make_error(ErrorCode::kCorrupt, "frame of type {} has a wrong checksum",
                      std::to_underlying(header_.type));
  }
  Frame frame{header_.type, body_, {std::move(data_), header_.data_checksum}};
  const auto callbacks = callbacks_;
  return callbacks->on_frame(frame);
}

}  // namespace flowdisk
