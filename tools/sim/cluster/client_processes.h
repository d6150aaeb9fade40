// The processes of the VMs, by the names that a host agent learns from its sockets.
#pragma once

#include <set>
#include <string>

namespace flowdisk::sim {

class ClientProcesses {
 public:
  /// Returns a name that no other process has had.
  std::string start_process() { return *names_.insert("vm-" + std::to_string(++count_)).first; }
  void end_process(const std::string& name) { names_.erase(name); }
  bool is_running(const std::string& name) const { return names_.contains(name); }

 private:
  std::set<std::string> names_;
  size_t count_ = 0;
};

}  // namespace flowdisk::sim
