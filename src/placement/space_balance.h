// Moves groups away from a server that would become full before the others.
#pragma once

#include <optional>
#include <vector>

#include "placement/cluster_map.h"

namespace flowdisk {

struct ServerSpace {
  /// Includes the data that the server has yet to copy, and not the groups that it is leaving.
  double needed_bytes = 0;
  /// 0 if unknown.
  double capacity_bytes = 0;
  /// What the store holds now, with the groups that the server is leaving.
  double used_bytes = 0;
  /// See `RebuildSpace::usable_shares`.
  double usable_share = 1;

  /// Converts a report's sizes to stored bytes. See `compute_capacity_factors`.
  void scale_sizes(double capacity_factor) {
    needed_bytes *= capacity_factor;
    capacity_bytes *= capacity_factor;
    used_bytes *= capacity_factor;
  }
};

/// What a server knows only about itself.
struct OwnSpace {
  ServerId server = 0;
  /// The space that each group will take, indexed by group.
  std::vector<double> group_bytes;
  /// The share of the usable capacity at which new data is refused.
  double limit_share = 1;
  /// The store is at its capacity.
  bool is_full = false;
};

/// If the server needs over 80% of its limit, gives some of its groups to emptier servers and marks
/// it as short of space. Undoes that once its even share would fit again. A full server first gives
/// back the groups that it has not finished copying. Returns nothing if none of this applies.
/// `spaces` is indexed by server.
std::optional<pb::ClusterMap> balance_space(const pb::ClusterMap& map, const OwnSpace& own,
                                            std::vector<ServerSpace> spaces);

}  // namespace flowdisk
