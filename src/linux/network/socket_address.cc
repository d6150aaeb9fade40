#include "linux/network/socket_address.h"

#include <linux/pkt_sched.h>
#include <netdb.h>
#include <netinet/in.h>
#include <netinet/tcp.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <cstring>

#include "runtime/network.h"

namespace flowdisk {
namespace {

// These release the state of a peer that has disappeared. Failover has its own, shorter timeouts.
constexpr int kKeepaliveIdleSeconds = 15;
constexpr int kKeepaliveIntervalSeconds = 5;

void set_option(const FileDescriptor& socket, int level, int name, int value) {
  setsockopt(socket.get(), level, name, &value, sizeof(value));
}

bool is_port(const std::string& text) {
  uint16_t port = 0;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), port);
  return error == std::errc() && end == text.data() + text.size() && port != 0;
}

}  // namespace

Result<std::vector<SocketAddress>> resolve_address(const std::string& address, NameLookup lookup) {
  const size_t separator = address.rfind(':');
  std::string host = address.substr(0, separator);
  const std::string port = separator == std::string::npos ? "" : address.substr(separator + 1);
  if (host.starts_with('[') && host.ends_with(']')) {
    host = host.substr(1, host.size() - 2);
  }
  if (host.empty() || !is_port(port)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "address '{}' is not host:port with a port from 1 to 65535", address);
  }
  addrinfo hints{};
  hints.ai_socktype = SOCK_STREAM;
  hints.ai_flags = AI_NUMERICSERV | (lookup == NameLookup::kNumericOnly ? AI_NUMERICHOST : 0);
  addrinfo* entries = nullptr;
  if (const int result = getaddrinfo(host.c_str(), port.c_str(), &hints, &entries); result != 0) {
    return make_error(ErrorCode::kUnavailable, "cannot resolve address '{}': {}", address,
                      gai_strerror(result));
  }
  std::vector<SocketAddress> addresses;
  for (const addrinfo* entry = entries; entry != nullptr; entry = entry->ai_next) {
    SocketAddress resolved{.size = entry->ai_addrlen};
    std::memcpy(&resolved.storage, entry->ai_addr, entry->ai_addrlen);
    if (std::ranges::count(addresses, resolved) == 0) {
      addresses.push_back(resolved);
    }
  }
  freeaddrinfo(entries);
  return addresses;
}

Result<sockaddr_un> make_unix_address(const std::string& path) {
  sockaddr_un address{.sun_family = AF_UNIX};
  if (path.empty() || path.size() >= sizeof(address.sun_path)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "socket path '{}' has {} bytes; the allowed range is 1 to {}", path,
                      path.size(), sizeof(address.sun_path) - 1);
  }
  path.copy(address.sun_path, path.size());
  return address;
}

std::string format_address(const SocketAddress& address) {
  std::array<char, NI_MAXHOST> host{};
  std::array<char, NI_MAXSERV> port{};
  getnameinfo(address.get(), address.size, host.data(), host.size(), port.data(), port.size(),
              NI_NUMERICHOST | NI_NUMERICSERV);
  return address.storage.ss_family == AF_INET6 ? fmt::format("[{}]:{}", host.data(), port.data())
                                               : fmt::format("{}:{}", host.data(), port.data());
}

FileDescriptor create_tcp_socket(const SocketAddress& address) {
  FileDescriptor socket(
      ::socket(address.storage.ss_family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (socket.is_open()) {
    // On outgoing sockets too: one of them may occupy the port of a node that is restarting.
    set_option(socket, SOL_SOCKET, SO_REUSEADDR, 1);
    set_option(socket, SOL_SOCKET, SO_KEEPALIVE, 1);
    set_option(socket, IPPROTO_TCP, TCP_NODELAY, 1);
    set_option(socket, IPPROTO_TCP, TCP_KEEPIDLE, kKeepaliveIdleSeconds);
    set_option(socket, IPPROTO_TCP, TCP_KEEPINTVL, kKeepaliveIntervalSeconds);
    set_option(socket, IPPROTO_TCP, TCP_USER_TIMEOUT, kKeepaliveTimeout / 1ms);
  }
  return socket;
}

void set_dscp(int socket, uint8_t dscp) {
  // The kernel owns the two low bits, for ECN. An IPv6 socket with an IPv4 peer uses IP_TOS.
  const int traffic_class = dscp << 2;
  setsockopt(socket, IPPROTO_IP, IP_TOS, &traffic_class, sizeof(traffic_class));
  setsockopt(socket, IPPROTO_IPV6, IPV6_TCLASS, &traffic_class, sizeof(traffic_class));
  // IP_TOS derives a priority from the obsolete TOS bits, which ranks AF41 as bulk traffic.
  const int priority = dscp != 0 ? TC_PRIO_INTERACTIVE : TC_PRIO_BESTEFFORT;
  setsockopt(socket, SOL_SOCKET, SO_PRIORITY, &priority, sizeof(priority));
}

void delay_acknowledgments(int socket) {
  const int is_enabled = 0;
  setsockopt(socket, IPPROTO_TCP, TCP_QUICKACK, &is_enabled, sizeof(is_enabled));
}

Error make_socket_error(int error_number, std::string_view action, std::string_view address) {
  Error error = make_system_error(error_number, action, address).error();
  if (error.code != ErrorCode::kConnectionRefused) {
    error.code = ErrorCode::kUnavailable;
  }
  return error;
}

}  // namespace flowdisk
