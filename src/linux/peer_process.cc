#include "linux/peer_process.h"

#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <sys/socket.h>

#include <fstream>
#include <vector>

namespace flowdisk {
namespace {

/// Among the fields of /proc/PID/stat that follow the command name.
constexpr size_t kStartTimeIndex = 19;

std::string identify_process(const std::string& pid) {
  std::string status;
  std::getline(std::ifstream(fmt::format("/proc/{}/stat", pid)), status, '\0');
  const std::vector<std::string> fields =
      absl::StrSplit(status.substr(status.rfind(')') + 1), ' ', absl::SkipEmpty());
  const bool is_running = fields.size() > kStartTimeIndex && fields.front() != "Z";
  return is_running ? fmt::format("{}:{}", pid, fields[kStartTimeIndex]) : "";
}

}  // namespace

std::string identify_peer_process(int socket) {
  ucred credentials{};
  socklen_t size = sizeof(credentials);
  return getsockopt(socket, SOL_SOCKET, SO_PEERCRED, &credentials, &size) == 0
             ? identify_process(std::to_string(credentials.pid))
             : "";
}

bool is_process_running(const std::string& process) {
  return !process.empty() && identify_process(process.substr(0, process.find(':'))) == process;
}

}  // namespace flowdisk
