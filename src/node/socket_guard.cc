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
#include "linux/peer_process.h"
#include "node/process_link.h"

namespace flowdisk {
namespace {

constexpr std::string_view kHolderExtension = ".holder";

/// Returns 0 unless `text` starts with a number.
pid_t parse_process_id(std::string_view text) {
  pid_t process = 0;
  std::from_chars(text.data(), text.data() + text.size(), process);
  return process;
}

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
  return parse_process_id({text.data(), static_cast<size_t>(size)});
}

}  // namespace

SocketGuard::SocketGuard(uid_t trusted_user, Path socket_directory)
    : trusted_user_(trusted_user), socket_directory_(std::move(socket_directory)) {
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator(socket_directory_, error)) {
    if (entry.path().extension() == kHolderExtension) {
      const std::string name = load_process_link(entry);
      clients_[entry.path().stem()].push_back({parse_process_id(name), name});
    }
  }
}

bool SocketGuard::Client::is_closed() const {
  if (socket == -1) {
    return !is_process_running(process_name);
  }
  pollfd request{.fd = socket};
  return get_cookie(socket) != cookie || poll(&request, 1, 0) > 0;
}

void SocketGuard::store_holder(const std::string& export_name) const {
  const Path link = socket_directory_ / fmt::format("{}{}", export_name, kHolderExtension);
  const std::vector<Client>& clients = clients_.at(export_name);
  const auto holder = std::ranges::find(clients, false, &Client::is_trusted);
  const bool is_identified = holder != clients.end() && !is_process_pattern(holder->process_name);
  store_process_link(link, is_identified ? holder->process_name : "");
}

void SocketGuard::remove_closed_clients() {
  for (auto entry = clients_.begin(); entry != clients_.end();) {
    if (std::erase_if(entry->second, std::mem_fn(&Client::is_closed)) > 0) {
      store_holder(entry->first);
    }
    entry = entry->second.empty() ? clients_.erase(entry) : std::next(entry);
  }
}

Result<> SocketGuard::admit_client(const Path& socket_path, int socket, const ucred& peer,
                                   const Path& pid_link, bool has_guest,
                                   const std::string& previous_writer_process) {
  const std::string export_name = socket_path.stem();
  std::vector<Client>& clients = clients_[export_name];
  std::erase_if(clients, std::mem_fn(&Client::is_closed));
  const bool is_trusted = peer.uid == 0 || peer.uid == trusted_user_;
  // Every process outside the agent's PID namespace has the id 0.
  const auto is_peer = [&](pid_t process) { return process != 0 && process == peer.pid; };
  const std::string process_name = identify_peer_process(socket);
  // A pattern in `previous_writer_process` may also match a reader that has reconnected first.
  const bool is_known_client = std::ranges::any_of(clients, is_peer, &Client::process) ||
                               matches_process(previous_writer_process, process_name);
  // A trusted reader, such as a backup, must not lock a VM out.
  const bool is_unused =
      previous_writer_process.empty() &&
      (has_guest ? clients.empty() : std::ranges::all_of(clients, &Client::is_trusted));
  const std::optional<pid_t> domain_process = find_domain_process(pid_link);
  const bool is_admitted =
      is_trusted || (domain_process ? is_peer(*domain_process) : is_known_client || is_unused);
  if (is_admitted) {
    std::erase_if(clients, [&](const Client& client) {
      return client.socket == -1 && is_peer(client.process);
    });
    clients.push_back({peer.pid, process_name, is_trusted, socket, get_cookie(socket)});
  }
  store_holder(export_name);
  if (is_admitted) {
    return {};
  }
  return make_error(ErrorCode::kPermissionDenied,
                    "refused process {} of user {} at '{}', because {}; run it as root or as the "
                    "agent's user",
                    peer.pid, peer.uid, socket_path.native(),
                    domain_process ? "it is not the QEMU of the disk's libvirt domain"
                                   : "another process is connected to the disk or may reconnect");
}

}  // namespace flowdisk
