// The memory that the machine, the cgroups and the resource limits leave to a process.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

namespace flowdisk {

class MemoryLimit {
 public:
  /// Measures the present size of the process. `process_count` processes share the machine's
  /// memory. Tests replace `root`, the directory that holds "proc" and "sys".
  explicit MemoryLimit(uint32_t process_count, const std::string& root = "");

  /// Returns the bytes by which long-lived data may grow the process beyond that size, under the
  /// present limits. The rest is for buffers.
  uint64_t compute_available_bytes() const;

 private:
  const uint32_t process_count_;
  const uint64_t resident_bytes_;
  const uint64_t data_bytes_;
  const uint64_t virtual_bytes_;
  /// Of the process's cgroup and its ancestors. A file that is absent or says "max" sets no limit.
  const std::vector<std::string> cgroup_limit_paths_;
};

}  // namespace flowdisk
