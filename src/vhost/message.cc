#include "vhost/message.h"

namespace flowdisk::vhost {

MessageFrame encode_reply(MessageType type, ByteSpan payload) {
  FLOWDISK_CHECK(payload.size() <= kMaxPayloadBytes);
  MessageFrame reply{
      {std::to_underlying(type), kVersion | kFlagReply, static_cast<uint32_t>(payload.size())}};
  std::ranges::copy(payload, reply.payload.begin());
  return reply;
}

Result<bool> Message::receive_from(IpcConnection& connection) {
  const MessageHeader& header = frame_.header;
  while (true) {
    size_t size = sizeof(header);
    if (received_bytes_ >= size) {
      if ((header.flags & kVersionMask) != kVersion || header.payload_size > kMaxPayloadBytes) {
        return make_error(ErrorCode::kInvalidArgument,
                          "a message has version {} and payload size {}; expected version {} and "
                          "at most {} bytes",
                          header.flags & kVersionMask, header.payload_size, kVersion,
                          kMaxPayloadBytes);
      }
      size += header.payload_size;
    }
    if (received_bytes_ == size) {
      return true;
    }
    const std::span bytes = std::as_writable_bytes(std::span(&frame_, 1)).first(size);
    const Result<size_t> count = connection.receive(bytes.subspan(received_bytes_), descriptors_);
    FLOWDISK_RETURN_IF_ERROR(count);
    if (descriptors_.size() > kMaxReceivedDescriptorCount) {
      return make_error(ErrorCode::kInvalidArgument, "a message has more than {} file descriptors",
                        kMaxReceivedDescriptorCount);
    }
    if (*count == 0) {
      return false;
    }
    received_bytes_ += *count;
  }
}

Result<std::unique_ptr<Descriptor>> Message::take_descriptor(size_t index) {
  if (index >= descriptors_.size()) {
    return make_error(ErrorCode::kInvalidArgument, "it has {} file descriptors; expected {}",
                      descriptors_.size(), index + 1);
  }
  return std::move(descriptors_[index]);
}

Result<> Message::send_reply(IpcConnection& connection, ByteSpan payload,
                             const Descriptor* descriptor) {
  has_reply_ = true;
  return connection.send(encode_reply(get_type(), payload).get_bytes(), descriptor);
}

}  // namespace flowdisk::vhost
