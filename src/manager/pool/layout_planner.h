// Adapts the map to the pool's size: adds a group set when there are too few groups, and weights
// the servers by the sizes of their drives.
#pragma once

#include "placement/cluster_map.h"
#include "runtime/event_loop.h"

namespace flowdisk {

struct LeaderState;

class LayoutPlanner {
 public:
  explicit LayoutPlanner(LeaderState& state);

 private:
  void review_map();
  Result<pb::ClusterMap> plan_change(const pb::ClusterMap& map) const;
  std::optional<pb::ClusterMap> plan_weights(const pb::ClusterMap& map) const;

  LeaderState& state_;
  int previous_server_count_ = 0;
  Timer review_timer_;
};

}  // namespace flowdisk
