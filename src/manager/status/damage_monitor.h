// Reports the sectors that servers cannot read and have not been able to repair.
#pragma once

#include <set>
#include <string>
#include <tuple>
#include <vector>

#include "base/error.h"
#include "base/types.h"
#include "runtime/event_loop.h"

namespace flowdisk {

struct LeaderState;

/// Adds an event when a server first reports a disk, and when no server is left to wait for.
class DamageMonitor {
 public:
  explicit DamageMonitor(LeaderState& state);

  void add_problems(std::vector<std::string>& problems) const;
  /// Fails while the repair of unreadable data waits for the server `name`, or a server that is
  /// up has not reported.
  Result<> check_not_awaited(std::string_view name) const;

 private:
  void add_events();

  LeaderState& state_;
  /// The server, the disk, and whether a server is awaited.
  std::set<std::tuple<ServerId, DiskId, bool>> reported_damage_;
  Timer timer_;
};

}  // namespace flowdisk
