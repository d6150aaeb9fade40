#include "vhost_client/message_socket.h"

#include <sys/socket.h>
#include <sys/un.h>

#include <array>

#include "vhost_client/system_call.h"

namespace flowdisk::vhost_client {
namespace {

constexpr uint32_t kVersion = 1;
constexpr uint32_t kReplyFlag = 4;
constexpr size_t kMaxPayloadBytes = 512;

struct MessageHeader {
  MessageType type;
  uint32_t flags;
  uint32_t payload_bytes;
};

/// The ancillary data for one file descriptor.
struct alignas(cmsghdr) ControlBuffer {
  std::array<char, CMSG_SPACE(sizeof(int))> bytes{};
};

}  // namespace

MessageSocket::MessageSocket(const std::string& path)
    : socket_(check_system_call(socket(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0),
                                "socket")) {
  sockaddr_un address{.sun_family = AF_UNIX};
  if (path.size() >= sizeof(address.sun_path)) {
    throw Failure("the path has {} bytes, expected at most {}", path.size(),
                  sizeof(address.sun_path) - 1);
  }
  path.copy(address.sun_path, path.size());
  check_system_call(connect(socket_.get(), reinterpret_cast<sockaddr*>(&address), sizeof(address)),
                    "connect");
}

void MessageSocket::send_bytes(MessageType type, std::span<const std::byte> payload,
                               int descriptor) const {
  MessageHeader header{type, kVersion, static_cast<uint32_t>(payload.size())};
  std::array parts = {iovec{&header, sizeof(header)},
                      iovec{const_cast<std::byte*>(payload.data()), payload.size()}};
  msghdr message{.msg_iov = parts.data(), .msg_iovlen = parts.size()};
  ControlBuffer control;
  if (descriptor >= 0) {
    message.msg_control = &control;
    message.msg_controllen = sizeof(control);
    cmsghdr* entry = CMSG_FIRSTHDR(&message);
    entry->cmsg_len = CMSG_LEN(sizeof(descriptor));
    entry->cmsg_level = SOL_SOCKET;
    entry->cmsg_type = SCM_RIGHTS;
    std::memcpy(CMSG_DATA(entry), &descriptor, sizeof(descriptor));
  }
  // A whole handshake fits in the socket's buffer, and Linux does not split so small a message.
  check_system_call(sendmsg(socket_.get(), &message, MSG_NOSIGNAL), "sendmsg");
}

std::optional<Reply> MessageSocket::receive_reply() {
  MessageHeader header{};
  if (!receive_bytes(sizeof(header))) {
    return std::nullopt;
  }
  std::memcpy(&header, received_bytes_.data(), sizeof(header));
  if (header.flags != (kVersion | kReplyFlag) || header.payload_bytes > kMaxPayloadBytes) {
    throw Failure("a message has flags {:#x} and size {}, expected a vhost-user reply",
                  header.flags, header.payload_bytes);
  }
  if (!receive_bytes(sizeof(header) + header.payload_bytes)) {
    return std::nullopt;
  }
  received_bytes_.erase(received_bytes_.begin(), received_bytes_.begin() + sizeof(header));
  return Reply{header.type, std::exchange(received_bytes_, {}), std::move(received_file_)};
}

bool MessageSocket::receive_bytes(size_t byte_count) {
  while (received_bytes_.size() < byte_count) {
    std::array<uint8_t, kMaxPayloadBytes> buffer;
    iovec part{buffer.data(), byte_count - received_bytes_.size()};
    ControlBuffer control;
    msghdr message{.msg_iov = &part,
                   .msg_iovlen = 1,
                   .msg_control = &control,
                   .msg_controllen = CMSG_LEN(sizeof(int))};
    const ssize_t count = recvmsg(socket_.get(), &message, MSG_CMSG_CLOEXEC);
    if (count < 0 && errno == EAGAIN) {
      return false;
    }
    if (check_system_call(count, "recvmsg") == 0) {
      throw Failure("the back end closed the connection");
    }
    if (const cmsghdr* entry = CMSG_FIRSTHDR(&message)) {
      int descriptor = -1;
      std::memcpy(&descriptor, CMSG_DATA(entry), sizeof(descriptor));
      received_file_ = FileDescriptor(descriptor);
    }
    received_bytes_.insert(received_bytes_.end(), buffer.begin(), buffer.begin() + count);
  }
  return true;
}

}  // namespace flowdisk::vhost_client
