#include "linux/network/unix_socket.h"

#include <sys/socket.h>
#include <sys/un.h>

#include <cstring>

#include "linux/network/socket_address.h"

namespace flowdisk {

FileDescriptor create_unix_socket() {
  return FileDescriptor(socket(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
}

FileDescriptor connect_unix_socket(const std::string& path, FileDescriptor socket) {
  const Result<sockaddr_un> address = make_unix_address(path);
  return address && connect(socket.get(), reinterpret_cast<const sockaddr*>(&*address),
                            sizeof(*address)) == 0
             ? std::move(socket)
             : FileDescriptor();
}

std::string get_socket_path(int socket) {
  sockaddr_un address{};
  socklen_t size = sizeof(address);
  getsockname(socket, reinterpret_cast<sockaddr*>(&address), &size);
  return {address.sun_path, strnlen(address.sun_path, sizeof(address.sun_path))};
}

}  // namespace flowdisk
