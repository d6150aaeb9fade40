// Advances each server's `leave_time_ms` between the commits that store it. A calendar time in the
// map would make a rebuild depend on the servers' clocks.
#pragma once

#include <tuple>
#include <vector>

#include "placement/leave.h"

namespace flowdisk {

class LeaveClock {
 public:
  /// Needed soon after each new map, and before the other calls.
  void observe_map(const pb::ClusterMap& map, Time now);
  /// Lists the times that differ from the map's.
  std::vector<LeaveTime> list_leave_times(const pb::ClusterMap& map, Time now) const;
  bool has_expired_leave(const pb::ClusterMap& map, Time now) const;

 private:
  struct Observation {
    /// Whether it serves all of its groups, `leave_timeout_ms` and `leave_time_ms`.
    std::tuple<bool, uint32_t, uint32_t> state;
    /// When this process first saw `state`.
    Time time;
  };

  /// Indexed by server.
  std::vector<Observation> observations_;
};

}  // namespace flowdisk
