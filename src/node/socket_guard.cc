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
#include "linux/network/peer_process.h"
#include "node/process_link.h"

namespace flowdisk {
namespace {

constexpr std::string_view kHolderExtension = ".holder";

/// Returns 0 unless `text` starts with a number.
uint32_t parse_id(std::string_view text) {
  uint32_t id = 0;
  std::from_chars(text.data(), text.data() + text.size(), id);
  return id;
}

/// Returns 0 for a descriptor that is no socket.
uint64_t get_cookie(int socket) {
  uint64_t cookie = 0;
  socklen_t size = sizeof(cookie);
  getsockopt(socket, SOL_SOCKET, SO_COOKIE, &cookie, &size);
  return cookie;
}

/// Returns the number at the start of the file, or 0. Returns nothing and sets `errno` if the file
/// cannot be opened.
std::optional<uint32_t> read_id(const Path& path) {
  // The VM's user may own a PID file, and replace it by a FIFO.
  const FileDescriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK));
  if (!file.is_open()) {
    return std::nullopt;
  }
  std::array<char, 16> text{};
  const ssize_t size = std::max<ssize_t>(0, read(file.get(), text.data(), text.size()));
  return parse_id({text.data(), static_cast<size_t>(size)});
}

bool is_link(const Path& path) {
  std::error_code error;
  return std::filesystem::is_symlink(path, error);
}

/// Who may use a disk. At most one member is set.
struct Grant {
  /// 0 while the VM has no process.
  std::optional<pid_t> process;
  std::optional<uid_t> user;
  /// The disk has a domain whose PID file is unknown or not readable.
  bool has_any_user = false;
};

Grant load_grant(const DiskAccess& disk) {
  const bool has_domain = is_link(disk.pid_link);
  if (has_domain) {
    if (const std::optional<uint32_t> process = read_id(disk.pid_link);
        process || errno != EACCES) {
      return {.process = process.value_or(0)};
    }
  }
  const std::optional<uint32_t> id = read_id(disk.grant_path);
  if (is_link(disk.grant_path)) {
    return {.process = id.value_or(0)};
  }
  return {.user = id,
          .has_any_user = !id && (has_domain || disk.is_linked_by_hook || disk.grant_path.empty())};
}

}  // namespace

SocketGuard::SocketGuard(uid_t trusted_user, Path socket_directory)
    : trusted_user_(trusted_user), socket_directory_(std::move(socket_directory)) {
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator(socket_directory_, error)) {
    if (entry.path().extension() == kHolderExtension) {
      const std::string name = load_process_link(entry);
      clients_[entry.path().stem()].push_back({static_cast<pid_t>(parse_id(name)), name});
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

std::string SocketGuard::find_refusal(const std::vector<Client>& clients, const ucred& peer,
                                      const std::string& process_name, const DiskAccess& disk) {
  // Every process outside the agent's PID namespace has the id 0.
  const auto is_peer = [&](pid_t process) { return process != 0 && process == peer.pid; };
  const Grant grant = load_grant(disk);
  if (grant.process) {
    return is_peer(*grant.process)
               ? ""
               : fmt::format("it is not the process in '{}'",
                             (is_link(disk.pid_link) ? disk.pid_link : disk.grant_path).native());
  }
  if (std::ranges::any_of(clients, is_peer, &Client::process)) {
    return "";
  }
  // A pattern may also match a reader that has reconnected first.
  const bool may_be_guest = matches_process(disk.previous_writer_process, process_name);
  const bool is_granted = grant.user ? *grant.user == peer.uid
                                     : grant.has_any_user || may_be_guest ||
                                           matches_process(disk.exempt_processes, process_name);
  if (!is_granted) {
    return fmt::format("'{}' is no readable file with that user id", disk.grant_path.native());
  }
  // A trusted reader, such as a backup, must not lock a VM out.
  const bool is_unused =
      disk.previous_writer_process.empty() &&
      (disk.has_guest ? clients.empty() : std::ranges::all_of(clients, &Client::is_trusted));
  return may_be_guest || is_unused ? ""
                                   : "another process is connected to the disk or may reconnect";
}

Result<> SocketGuard::admit_client(const Path& socket_path, int socket, const ucred& peer,
                                   const DiskAccess& disk) {
  const std::string export_name = socket_path.stem();
  std::vector<Client>& clients = clients_[export_name];
  std::erase_if(clients, std::mem_fn(&Client::is_closed));
  const bool is_trusted = peer.uid == 0 || peer.uid == trusted_user_;
  const std::string process_name = identify_peer_process(socket);
  const std::string refusal = is_trusted ? "" : find_refusal(clients, peer, process_name, disk);
  if (refusal.empty()) {
    std::erase_if(clients, [&](const Client& client) {
      return client.socket == -1 && client.process == peer.pid;
    });
    clients.push_back({peer.pid, process_name, is_trusted, socket, get_cookie(socket)});
  }
  store_holder(export_name);
  if (refusal.empty()) {
    return {};
  }
  return make_error(ErrorCode::kPermissionDenied,
                    "refused process {} of user {} at '{}', because {}; root and the agent's user "
                    "can always connect",
                    peer.pid, peer.uid, socket_path.native(), refusal);
}

}  // namespace flowdisk
