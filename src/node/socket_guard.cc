#include "node/socket_guard.h"

#include <fcntl.h>
#include <poll.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <functional>
#include <optional>

#include "linux/file_descriptor.h"

namespace flowdisk {
namespace {

/// Returns 0 for a descriptor that is no socket.
uint64_t get_cookie(int socket) {
  uint64_t cookie = 0;
  socklen_t size = sizeof(cookie);
  getsockopt(socket, SOL_SOCKET, SO_COOKIE, &cookie, &size);
  return cookie;
}

/// Returns 0 while the domain has no QEMU, and nothing without a domain or access to its file.
std::optional<pid_t> find_domain_process(const Path& pid_link) {
  if (std::error_code error; !std::filesystem::is_symlink(pid_link, error)) {
    return std::nullopt;
  }
  const FileDescriptor file(open(pid_link.c_str(), O_RDONLY | O_CLOEXEC));
  if (!file.is_open()) {
    return errno == EACCES ? std::nullopt : std::optional(0);
  }
  std::array<char, 16> text{};
  const ssize_t size = std::max<ssize_t>(0, read(file.get(), text.data(), text.size()));
  pid_t process = 0;
  std::from_chars(text.data(), text.data() + size, process);
  return process;
}

}  // namespace

bool SocketGuard::Client::is_closed() const {
  pollfd request{.fd = socket};
  return get_cookie(socket) != cookie || poll(&request, 1, 0) > 0;
}

void SocketGuard::remove_closed_clients() {
  for (auto entry = clients_.begin(); entry != clients_.end();) {
    std::erase_if(entry->second, std::mem_fn(&Client::is_closed));
    entry = entry->second.empty() ? clients_.erase(entry) : std::next(entry);
  }
  disk_count_after_removal_ = clients_.size();
}

Result<> SocketGuard::admit_client(const Path& socket_path, int socket, const ucred& peer,
                                   const Path& pid_link) {
  if (clients_.size() > 2 * disk_count_after_removal_) {
    remove_closed_clients();
  }
  std::vector<Client>& clients = clients_[Path(socket_path).replace_extension()];
  std::erase_if(clients, std::mem_fn(&Client::is_closed));
  if (peer.uid != 0 && peer.uid != trusted_user_) {
    // Every process outside the agent's PID namespace has the id 0.
    const auto is_peer = [&](pid_t process) { return process != 0 && process == peer.pid; };
    const std::optional<pid_t> domain_process = find_domain_process(pid_link);
    if (domain_process ? !is_peer(*domain_process)
                       : !std::ranges::all_of(clients, is_peer, &Client::process)) {
      return make_error(ErrorCode::kPermissionDenied,
                        "refused process {} of user {} at '{}', because {}; run it as root or as "
                        "the agent's user",
                        peer.pid, peer.uid, socket_path.native(),
                        domain_process ? "it is not the QEMU of the disk's libvirt domain"
                                       : "another process is connected to the disk");
    }
  }
  clients.push_back({peer.pid, socket, get_cookie(socket)});
  return {};
}

}  // namespace flowdisk
