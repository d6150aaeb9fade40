#include "linux/network/peer_process.h"

#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/statfs.h>

#include <cerrno>
#include <csignal>
#include <cstdlib>
#include <fstream>
#include <vector>

#include "linux/file_descriptor.h"

namespace flowdisk {
namespace {

/// Among the fields of /proc/PID/stat that follow the command name.
constexpr size_t kStartTimeIndex = 19;
/// `SO_PEERPIDFD` of Linux 6.5 and `PID_FS_MAGIC` of 6.9, which Debian 12's headers lack.
constexpr int kPeerPidfdOption = 77;
constexpr long kPidFileSystemMagic = 0x5049'4446;

/// Returns 0 unless the field `index` of the name `process` is a number.
int64_t parse_name_field(const std::string& process, size_t index) {
  const std::vector<std::string> fields = absl::StrSplit(process, ':');
  return index < fields.size() ? std::strtoll(fields[index].c_str(), nullptr, /*base=*/10) : 0;
}

/// `pid` is positive, or "self".
std::string identify_process(const std::string& pid) {
  std::string status;
  std::getline(std::ifstream(fmt::format("/proc/{}/stat", pid)), status, '\0');
  if (status.empty()) {
    const auto number = static_cast<pid_t>(parse_name_field(pid, 0));
    const bool is_hidden = number > 0 && (kill(number, 0) == 0 || errno == EPERM);
    return is_hidden ? fmt::format("{}:hidden:{}", pid, get_boot_id()) : "";
  }
  const std::vector<std::string> fields =
      absl::StrSplit(status.substr(status.rfind(')') + 1), ' ', absl::SkipEmpty());
  const bool is_running = fields.size() > kStartTimeIndex && fields.front() != "Z";
  return is_running ? fmt::format("{}:{}", pid, fields[kStartTimeIndex]) : "";
}

std::optional<ucred> find_peer_credentials(int socket) {
  ucred credentials{};
  socklen_t size = sizeof(credentials);
  return getsockopt(socket, SOL_SOCKET, SO_PEERCRED, &credentials, &size) == 0
             ? std::optional(credentials)
             : std::nullopt;
}

/// Returns a number that no other process of this boot has, in any PID namespace.
std::optional<uint64_t> find_peer_inode(int socket) {
  int descriptor = -1;
  socklen_t size = sizeof(descriptor);
  if (getsockopt(socket, SOL_SOCKET, kPeerPidfdOption, &descriptor, &size) != 0) {
    return std::nullopt;
  }
  const FileDescriptor pidfd(descriptor);
  struct statfs file_system{};
  struct stat status{};
  // Before pidfs, all pidfds share one inode.
  const bool is_unique = fstatfs(pidfd.get(), &file_system) == 0 &&
                         file_system.f_type == kPidFileSystemMagic &&
                         fstat(pidfd.get(), &status) == 0;
  return is_unique ? std::optional<uint64_t>(status.st_ino) : std::nullopt;
}

}  // namespace

std::optional<uid_t> find_peer_user(int socket) {
  const std::optional<ucred> credentials = find_peer_credentials(socket);
  return credentials ? std::optional(credentials->uid) : std::nullopt;
}

std::string identify_peer_process(int socket) {
  const std::optional<ucred> credentials = find_peer_credentials(socket);
  if (!credentials) {
    return "";
  }
  return credentials->pid != 0
             ? identify_process(std::to_string(credentials->pid))
             : fmt::format("{}user:{}:{}", kProcessPatternPrefix, credentials->uid, get_boot_id());
}

std::string identify_peer_instance(int socket) {
  std::string process = identify_peer_process(socket);
  const auto inode = is_process_pattern(process) ? find_peer_inode(socket) : std::nullopt;
  return inode ? fmt::format("{}{}:{}", kProcessInstancePrefix, *inode,
                             process.substr(kProcessPatternPrefix.size()))
               : process;
}

bool is_process_running(const std::string& process) {
  if (is_process_pattern(process)) {
    return process.ends_with(get_boot_id());
  }
  return !process.empty() && identify_process(process.substr(0, process.find(':'))) == process;
}

bool matches_process(const std::string& process, const std::string& peer) {
  if (process.starts_with(fmt::format("{}before:", kProcessPatternPrefix))) {
    // An agent of 0.2.1 stored this pattern for the clients that preceded its own upgrade. An
    // unknown start time of `peer` is 0.
    return is_process_running(process) && !peer.empty() &&
           parse_name_field(peer, 1) <= parse_name_field(process, 2);
  }
  return !process.empty() && process == peer;
}

const std::string& get_boot_id() {
  static const std::string kBootId = [] {
    std::string text;
    std::ifstream("/proc/sys/kernel/random/boot_id") >> text;
    return text;
  }();
  return kBootId;
}

}  // namespace flowdisk
