#include "linux/network/descriptor_passing.h"

#include <sys/socket.h>

#include <array>
#include <cerrno>
#include <cstring>

#include "runtime/ipc.h"

namespace flowdisk {
namespace {

struct alignas(cmsghdr) ControlBuffer {
  std::array<std::byte, CMSG_SPACE(kMaxReceivedDescriptorCount * sizeof(int))> bytes{};
};

}  // namespace

Result<> send_with_descriptors(int socket, ByteSpan bytes, std::span<const int> descriptors,
                               bool may_block) {
  FLOWDISK_CHECK(descriptors.size() <= kMaxReceivedDescriptorCount);
  iovec vector{const_cast<std::byte*>(bytes.data()), bytes.size()};
  msghdr message{.msg_iov = &vector, .msg_iovlen = 1};
  ControlBuffer control;
  if (!descriptors.empty()) {
    message.msg_control = &control;
    message.msg_controllen = CMSG_SPACE(descriptors.size_bytes());
    cmsghdr* header = CMSG_FIRSTHDR(&message);
    header->cmsg_len = CMSG_LEN(descriptors.size_bytes());
    header->cmsg_level = SOL_SOCKET;
    header->cmsg_type = SCM_RIGHTS;
    std::memcpy(CMSG_DATA(header), descriptors.data(), descriptors.size_bytes());
  }
  const ssize_t size =
      TEMP_FAILURE_RETRY(sendmsg(socket, &message, MSG_NOSIGNAL | (may_block ? 0 : MSG_DONTWAIT)));
  if (std::cmp_not_equal(size, bytes.size())) {
    return make_system_error(size < 0 ? errno : EAGAIN, "cannot send to", "Unix socket");
  }
  return {};
}

Result<> send_with_descriptor(int socket, ByteSpan bytes, int descriptor) {
  return send_with_descriptors(socket, bytes, std::span(&descriptor, descriptor >= 0 ? 1 : 0),
                               /*may_block=*/false);
}

ReceivedMessage receive_with_descriptors(int socket, std::span<std::byte> bytes) {
  iovec vector{bytes.data(), bytes.size()};
  ControlBuffer control;
  msghdr message{.msg_iov = &vector,
                 .msg_iovlen = 1,
                 .msg_control = &control,
                 .msg_controllen = sizeof(control)};
  ReceivedMessage received{recvmsg(socket, &message, MSG_DONTWAIT | MSG_CMSG_CLOEXEC)};
  if (received.size <= 0) {
    return received;
  }
  if (const cmsghdr* header = CMSG_FIRSTHDR(&message);
      header != nullptr && header->cmsg_type == SCM_RIGHTS) {
    for (size_t offset = 0; CMSG_LEN(offset) < header->cmsg_len; offset += sizeof(int)) {
      int number = 0;
      std::memcpy(&number, CMSG_DATA(header) + offset, sizeof(number));
      received.descriptors.emplace_back(number);
    }
  }
  received.has_lost_descriptors = (message.msg_flags & MSG_CTRUNC) != 0;
  return received;
}

}  // namespace flowdisk
