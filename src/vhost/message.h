// The framing of vhost-user messages.
#pragma once

#include <array>
#include <cstring>

#include "runtime/ipc.h"
#include "vhost/wire.h"

namespace flowdisk::vhost {

/// Above the longest message that the back end supports.
inline constexpr size_t kMaxPayloadBytes = 512;

struct MessageFrame {
  ByteSpan get_bytes() const {
    return view_bytes(*this).first(sizeof(header) + header.payload_size);
  }

  MessageHeader header;
  std::array<std::byte, kMaxPayloadBytes> payload;
};

static_assert(sizeof(MessageFrame) <= kMaxRecordedMessageBytes);

MessageFrame encode_reply(MessageType type, ByteSpan payload);

/// One message from the front end, which may arrive in parts.
class Message {
 public:
  /// Returns true once the message is complete. Reads no byte of the next one.
  Result<bool> receive_from(IpcConnection& connection);
  /// Requires a complete message that still has its descriptors.
  void record_in(IpcConnection& connection) const {
    connection.record_message(frame_.get_bytes(), descriptors_);
  }

  const MessageHeader& get_header() const { return frame_.header; }
  MessageType get_type() const { return MessageType{frame_.header.type}; }

  /// Returns the `Value` at `offset` of the payload.
  template <typename Value>
  Result<Value> read_payload(size_t offset = 0) const {
    if (offset + sizeof(Value) > frame_.header.payload_size) {
      return make_error(ErrorCode::kInvalidArgument, "payload size {} is less than {}",
                        frame_.header.payload_size, offset + sizeof(Value));
    }
    Value value;
    std::memcpy(&value, &frame_.payload[offset], sizeof(value));
    return value;
  }

  Result<std::unique_ptr<Descriptor>> take_descriptor(size_t index = 0);

  /// `descriptor` may be null.
  Result<> send_reply(IpcConnection& connection, ByteSpan payload,
                      const Descriptor* descriptor = nullptr);
  bool has_reply() const { return has_reply_; }

 private:
  MessageFrame frame_{};
  size_t received_bytes_ = 0;
  DescriptorList descriptors_;
  bool has_reply_ = false;
};

}  // namespace flowdisk::vhost
