// Tells the map changes that a failure causes from those of a slow server's leave and return.
#pragma once

#include <optional>
#include <tuple>
#include <vector>

#include "placement/cluster_map.h"

namespace flowdisk::host {

class MembershipHistory {
 public:
  void observe_map(const pb::ClusterMap& map, Time now);

  /// Returns when a server last failed, joined, restarted or was drained, apart from its slowness.
  Time get_failure_time() const { return failure_time_; }
  /// Returns when a slow server last left groups, returned to them or caught up.
  Time get_leave_time() const { return leave_time_; }
  /// Returns that server, until it has been back for long enough to have its evictions forgotten.
  std::optional<ServerId> get_slow_server() const { return slow_server_; }

 private:
  struct ServerState {
    /// The incarnation and the mode.
    std::tuple<uint64_t, int> process;
    /// Whether it is up, and the quarters of its groups that it serves.
    std::tuple<bool, uint32_t> service;
    bool is_slow = false;
  };

  Epoch epoch_ = 0;
  std::vector<ServerState> servers_;
  Time failure_time_ = Time::min();
  Time leave_time_ = Time::min();
  std::optional<ServerId> slow_server_;
};

}  // namespace flowdisk::host
