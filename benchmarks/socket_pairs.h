// Connected, blocking sockets for the roofline.
#pragma once

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>

#include <array>

#include "base/error.h"
#include "linux/file_descriptor.h"

namespace flowdisk {

using SocketPair = std::array<FileDescriptor, 2>;

inline SocketPair create_unix_pair() {
  std::array<int, 2> descriptors{};
  FLOWDISK_CHECK(socketpair(AF_UNIX, SOCK_STREAM, 0, descriptors.data()) == 0);
  return {FileDescriptor(descriptors[0]), FileDescriptor(descriptors[1])};
}

inline SocketPair create_tcp_pair() {
  const FileDescriptor listener(socket(AF_INET, SOCK_STREAM, 0));
  sockaddr_in address{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
  auto* const pointer = reinterpret_cast<sockaddr*>(&address);
  socklen_t size = sizeof(address);
  SocketPair pair{FileDescriptor(socket(AF_INET, SOCK_STREAM, 0))};
  FLOWDISK_CHECK(bind(listener.get(), pointer, size) == 0 && listen(listener.get(), 1) == 0 &&
                 getsockname(listener.get(), pointer, &size) == 0 &&
                 connect(pair[0].get(), pointer, size) == 0);
  pair[1] = FileDescriptor(accept(listener.get(), nullptr, nullptr));
  for (const FileDescriptor& end : pair) {
    const int is_enabled = 1;
    setsockopt(end.get(), IPPROTO_TCP, TCP_NODELAY, &is_enabled, sizeof(is_enabled));
  }
  return pair;
}

}  // namespace flowdisk
