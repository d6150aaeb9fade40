#pragma once

#include <algorithm>
#include <map>
#include <string>

#include "runtime/event_loop.h"

namespace flowdisk::vhost {

/// QEMU does nothing else while it stops its devices. After this time the incomplete requests
/// return to their rings.
inline constexpr Duration kStopTimeout = 2s;

/// QEMU stops a VM's devices in turn, so those of one process share one `kStopTimeout`.
class StopDeadlines {
 public:
  /// Returns the deadline of a stop that begins at `now`. An empty `process` shares none.
  Time begin_stop(const std::string& process, Time now) {
    std::erase_if(deadlines_, [&](const auto& entry) { return entry.second + kStopTimeout < now; });
    const Time deadline = now + kStopTimeout;
    return process.empty() ? deadline
                           : std::max(now, deadlines_.try_emplace(process, deadline).first->second);
  }

  void record_start(const std::string& process) { deadlines_.erase(process); }

 private:
  std::map<std::string, Time> deadlines_;
};

}  // namespace flowdisk::vhost
