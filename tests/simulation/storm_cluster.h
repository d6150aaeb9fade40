#pragma once

#include "sim/cluster/cluster.h"

namespace flowdisk::sim {

/// A saturated pool. Each host has a paced reserved disk and a greedy disk, and host 0 also has a
/// saturating limited disk. The reservations take 55% of the capacity.
class StormCluster : public SimCluster {
 public:
  /// Returns after two seconds of load.
  explicit StormCluster(ClusterOptions options = {}, double server_units_per_second = 1000);

  /// Ends the workloads, reads every copy of every disk, and expects P1 to P5. Returns the longest
  /// stall, in seconds.
  double expect_promises_held(Duration max_stall);
};

/// Like `StormCluster::expect_promises_held`, for any cluster.
double expect_promises_held(SimCluster& cluster, Duration max_stall);
/// Waits for two complete members in each group, reads both copies of each disk, and expects P1 and
/// P2. Requires idle clients.
void expect_intact_copies(SimCluster& cluster);
/// Runs the cluster for `duration` while `node` is paused.
void pause_node(SimCluster& cluster, Node& node, Duration duration);
/// Returns the number of servers that the map marks down.
int count_down_servers(const pb::ClusterMap& map);

}  // namespace flowdisk::sim
