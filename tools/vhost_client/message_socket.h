// Sends and receives vhost-user messages without blocking.
#pragma once

#include <cstdint>
#include <cstring>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "config/failure.h"
#include "linux/file_descriptor.h"

namespace flowdisk::vhost_client {

enum class MessageType : uint32_t {
  kGetFeatures = 1,
  kSetFeatures = 2,
  kSetOwner = 3,
  kSetMemTable = 5,
  kSetVringNum = 8,
  kSetVringAddr = 9,
  kSetVringBase = 10,
  kSetVringKick = 12,
  kSetVringCall = 13,
  kGetProtocolFeatures = 15,
  kSetProtocolFeatures = 16,
  kSetVringEnable = 18,
  kGetConfig = 24,
  kGetInflightFd = 31,
  kSetInflightFd = 32,
};

struct Reply {
  MessageType type;
  std::vector<uint8_t> payload;
  FileDescriptor file;

  /// Throws `Failure` if the payload has another size.
  template <typename Payload>
  Payload decode_payload() const {
    if (payload.size() != sizeof(Payload)) {
      throw Failure("the reply to message {} has {} bytes, expected {}", std::to_underlying(type),
                    payload.size(), sizeof(Payload));
    }
    Payload value;
    std::memcpy(&value, payload.data(), sizeof(value));
    return value;
  }
};

/// The constructor and the methods throw `Failure`, after which the socket is unusable.
class MessageSocket {
 public:
  explicit MessageSocket(const std::string& path);

  void send_message(MessageType type) const { send_bytes(type, {}, -1); }
  /// Passes `descriptor` along unless it is negative.
  template <typename Payload>
  void send_message(MessageType type, const Payload& payload, int descriptor = -1) const {
    send_bytes(type, std::as_bytes(std::span(&payload, 1)), descriptor);
  }
  /// Returns no value until a whole reply has arrived.
  std::optional<Reply> receive_reply();

  int get_descriptor() const { return socket_.get(); }

 private:
  void send_bytes(MessageType type, std::span<const std::byte> payload, int descriptor) const;
  /// Returns whether `received_bytes_` has reached `byte_count`.
  bool receive_bytes(size_t byte_count);

  FileDescriptor socket_;
  std::vector<uint8_t> received_bytes_;
  FileDescriptor received_file_;
};

}  // namespace flowdisk::vhost_client
