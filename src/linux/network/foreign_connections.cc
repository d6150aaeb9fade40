#include "linux/network/foreign_connections.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_replace.h>
#include <fmt/core.h>
#include <netinet/in.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <filesystem>
#include <map>

#include "linux/file_descriptor.h"
#include "linux/network/socket_address.h"

namespace flowdisk {
namespace {

/// A listener on the IPv6 wildcard address sees an IPv4 address in its mapped form.
std::string format_unmapped(const SocketAddress& address) {
  return absl::StrReplaceAll(format_address(address), {{"[::ffff:", ""}, {"[", ""}, {"]", ""}});
}

}  // namespace

Result<> close_foreign_connections(pid_t process, const std::set<uint16_t>& ports) {
  const std::string directory = fmt::format("/proc/{}/fd", process);
  const FileDescriptor handle(static_cast<int>(syscall(SYS_pidfd_open, process, 0)));
  if (!handle.is_open()) {
    return make_system_error(errno, "cannot open the process of", directory);
  }
  std::error_code error;
  // The local and the remote address of each connection.
  std::set<std::pair<std::string, std::string>> connections;
  std::map<std::pair<std::string, std::string>, FileDescriptor> accepted;
  for (const auto& entry : std::filesystem::directory_iterator(directory, error)) {
    int number = 0;
    if (!absl::SimpleAtoi(entry.path().filename().native(), &number)) {
      continue;
    }
    FileDescriptor socket(static_cast<int>(syscall(SYS_pidfd_getfd, handle.get(), number, 0)));
    if (!socket.is_open() && errno != EBADF) {
      return make_system_error(errno, "cannot copy the descriptor", entry.path().native());
    }
    SocketAddress local;
    SocketAddress remote;
    if (getsockname(socket.get(), local.get(), &local.size) != 0 ||
        getpeername(socket.get(), remote.get(), &remote.size) != 0 ||
        (local.get()->sa_family != AF_INET && local.get()->sa_family != AF_INET6)) {
      continue;
    }
    const std::pair addresses(format_unmapped(local), format_unmapped(remote));
    connections.insert(addresses);
    // The port has the same offset in both families.
    if (ports.contains(ntohs(reinterpret_cast<const sockaddr_in*>(local.get())->sin_port))) {
      accepted.emplace(addresses, std::move(socket));
    }
  }
  if (error) {
    return make_system_error(error.value(), "cannot list", directory);
  }
  for (const auto& [addresses, socket] : accepted) {
    if (!connections.contains({addresses.second, addresses.first})) {
      shutdown(socket.get(), SHUT_RDWR);
    }
  }
  return {};
}

}  // namespace flowdisk
