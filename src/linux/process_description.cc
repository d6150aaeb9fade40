#include "linux/process_description.h"

#include <absl/strings/escaping.h>
#include <fmt/format.h>

#include <fstream>

#include "runtime/process_name.h"

namespace flowdisk {

std::string describe_process(const std::string& process) {
  if (process.empty()) {
    return "a process that has exited";
  }
  if (is_process_pattern(process)) {
    return "a process outside the agent's PID namespace";
  }
  const std::string process_id = process.substr(0, process.find(':'));
  std::string command;
  std::getline(std::ifstream(fmt::format("/proc/{}/comm", process_id)), command);
  return command.empty() ? fmt::format("process {}", process_id)
                         : fmt::format("{} (process {})", absl::CHexEscape(command), process_id);
}

}  // namespace flowdisk
