#include "load/core_pinning.h"

#include <sched.h>

#include <algorithm>

#include "config/failure.h"

namespace flowdisk::load {
namespace {

void set_process_cores(pid_t pid, const cpu_set_t& cores) {
  for (const auto& task : std::filesystem::directory_iterator(fmt::format("/proc/{}/task", pid))) {
    const pid_t thread_id = std::stoi(task.path().filename());
    // ESRCH means that the thread has ended.
    if (sched_setaffinity(thread_id, sizeof(cores), &cores) != 0 && errno != ESRCH) {
      throw Failure("cannot set the cores of process {}: {}", pid, describe_errno());
    }
  }
}

}  // namespace

void pin_nodes(const TestCluster& cluster, const CorePinning& pinning) {
  if (pinning.nodes.empty()) {
    return;
  }
  cpu_set_t other_cores{};
  sched_getaffinity(0, sizeof(other_cores), &other_cores);
  if (CPU_COUNT(&other_cores) <= pinning.core_count) {
    throw Failure("cluster.pinned_cores {}: expected fewer than the {} usable cores",
                  pinning.core_count, CPU_COUNT(&other_cores));
  }
  cpu_set_t pinned_cores{};
  for (int core = CPU_SETSIZE - 1; CPU_COUNT(&pinned_cores) < pinning.core_count; --core) {
    if (CPU_ISSET(core, &other_cores)) {
      CPU_CLR(core, &other_cores);
      CPU_SET(core, &pinned_cores);
    }
  }
  set_process_cores(getpid(), other_cores);
  for (const Json& node : Json::parse(cluster.control_nodes("ps", {"--json"}))) {
    const bool is_pinned =
        std::ranges::count(pinning.nodes, node.at("name").get<std::string>()) > 0;
    set_process_cores(node.at("pid"), is_pinned ? pinned_cores : other_cores);
  }
}

}  // namespace flowdisk::load
