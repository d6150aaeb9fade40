#pragma once

#include <sys/socket.h>
#include <sys/un.h>

#include <cstring>
#include <string>
#include <vector>

#include "base/error.h"
#include "linux/file_descriptor.h"

namespace flowdisk {

struct SocketAddress {
  sockaddr_storage storage{};
  socklen_t size = sizeof(storage);

  sockaddr* get() { return reinterpret_cast<sockaddr*>(&storage); }
  const sockaddr* get() const { return reinterpret_cast<const sockaddr*>(&storage); }
  bool operator==(const SocketAddress& other) const {
    return size == other.size && std::memcmp(&storage, &other.storage, size) == 0;
  }
};

enum class NameLookup : uint8_t {
  /// Never blocks. A host name gives `ErrorCode::kUnavailable`.
  kNumericOnly,
  kBlocking,
};

/// `address` is "host:port" or "[ipv6]:port". The result is not empty, and has no duplicates.
Result<std::vector<SocketAddress>> resolve_address(const std::string& address, NameLookup lookup);
/// Fails if `path` is empty or too long.
Result<sockaddr_un> make_unix_address(const std::string& path);
std::string format_address(const SocketAddress& address);

/// Returns a non-blocking TCP socket with the options of every link, which accepted sockets
/// inherit. On failure the result is closed and `errno` is set.
FileDescriptor create_tcp_socket(const SocketAddress& address);

/// Sets the DSCP field of the packets that `socket` sends. Any value but 0 also puts them first in
/// the local queueing discipline. Has no effect on a Unix socket.
void set_dscp(int socket, uint8_t dscp);

/// Lets the next data that the TCP `socket` sends carry the acknowledgment of what it receives
/// until then. The kernel ends this mode when it has waited 40 ms for such data.
void delay_acknowledgments(int socket);

/// Like `make_system_error`, with the code `kConnectionRefused` or `kUnavailable`.
Error make_socket_error(int error_number, std::string_view action, std::string_view address);

}  // namespace flowdisk
