#include "linux/loop/memory_limit.h"

#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <filesystem>
#include <fstream>

#include "base/types.h"

namespace flowdisk {
namespace {

/// For buffers, threads and retained versions. At most half of a small limit.
constexpr uint64_t kMaxReserveBytes = 512 * kMiB;

/// Returns 0 if the field is absent.
uint64_t read_status_bytes(const std::string& root, const std::string& field) {
  std::ifstream status(root + "/proc/self/status");
  for (std::string line; std::getline(status, line);) {
    if (line.starts_with(field)) {
      return std::stoull(line.substr(field.size())) * kKiB;
    }
  }
  return 0;
}

std::vector<std::string> list_cgroup_limit_paths(const std::string& root) {
  std::vector<std::string> paths;
  const auto add_paths = [&](const std::string& mount, std::filesystem::path cgroup,
                             const char* name) {
    for (;; cgroup = cgroup.parent_path()) {
      paths.push_back(root + mount + (cgroup / name).string());
      if (!cgroup.has_relative_path()) {
        return;
      }
    }
  };
  std::ifstream cgroups(root + "/proc/self/cgroup");
  for (std::string line; std::getline(cgroups, line);) {
    const std::string cgroup = line.substr(std::min(line.size(), line.find('/')));
    if (line.starts_with("0::")) {
      add_paths("/sys/fs/cgroup", cgroup, "memory.max");
    } else if (line.contains(":memory:")) {
      add_paths("/sys/fs/cgroup/memory", cgroup, "memory.limit_in_bytes");
    }
  }
  return paths;
}

uint64_t get_resource_limit(int resource) {
  rlimit limit{.rlim_cur = RLIM_INFINITY};
  getrlimit(resource, &limit);
  return limit.rlim_cur;
}

uint64_t compute_headroom(uint64_t limit_bytes, uint64_t used_bytes) {
  return limit_bytes - std::min(limit_bytes, used_bytes);
}

}  // namespace

MemoryLimit::MemoryLimit(uint32_t process_count, const std::string& root)
    : process_count_(std::max(1U, process_count)),
      resident_bytes_(read_status_bytes(root, "VmRSS:")),
      data_bytes_(read_status_bytes(root, "VmData:")),
      virtual_bytes_(read_status_bytes(root, "VmSize:")),
      cgroup_limit_paths_(list_cgroup_limit_paths(root)) {}

uint64_t MemoryLimit::compute_available_bytes() const {
  uint64_t max_resident_bytes = sysconf(_SC_PHYS_PAGES) / process_count_ * sysconf(_SC_PAGESIZE);
  for (const std::string& path : cgroup_limit_paths_) {
    if (uint64_t limit_bytes = 0; std::ifstream(path) >> limit_bytes) {
      max_resident_bytes = std::min(max_resident_bytes, limit_bytes);
    }
  }
  const uint64_t headroom_bytes =
      std::min({compute_headroom(max_resident_bytes, resident_bytes_),
                compute_headroom(get_resource_limit(RLIMIT_DATA), data_bytes_),
                compute_headroom(get_resource_limit(RLIMIT_AS), virtual_bytes_)});
  return headroom_bytes - std::min(kMaxReserveBytes, headroom_bytes / 2);
}

}  // namespace flowdisk
