// How full the servers may be if the pool is to rebuild after the loss of its largest machine.
#pragma once

#include <vector>

#include "protocol/cluster_map.pb.h"

namespace flowdisk {

struct RebuildSpace {
  /// The highest used share of the capacity at which both copies of all data fit without any one
  /// machine or failure domain.
  double max_used_share = 1;
  /// The share at which new data is refused: lower, for uneven groups and the writes in flight.
  double data_limit_share = 1;
  /// Some loss leaves fewer than two servers. The shares cover the other losses.
  bool lacks_servers = false;
};

/// Considers the active servers. `capacity_bytes` is indexed by server. A server with 0 counts as
/// the mean of the others. A pool on one machine plans for the loss of one server.
RebuildSpace compute_rebuild_space(const pb::ClusterMap& map, std::vector<double> capacity_bytes);

}  // namespace flowdisk
