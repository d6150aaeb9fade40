// Which servers exchange heartbeats. See journal/large-pools.md.
#pragma once

#include <vector>

#include "base/types.h"
#include "protocol/cluster_map.pb.h"

namespace flowdisk {

/// Up to this many servers, all are neighbors, and they send each other whole maps.
inline constexpr int kMaxFullMeshServerCount = 32;

/// Returns false until the upgrade is finalized, because older releases need a full mesh.
bool is_large_pool(const pb::ClusterMap& map);

/// A symmetric relation. In a large pool, a server's neighbors are the members and home servers of
/// its groups, and its nearest servers on a ring that cycles through the machines. The ring
/// connects all servers, and gives each one neighbors that can vote on it together.
class Neighborhood {
 public:
  explicit Neighborhood(const pb::ClusterMap& map);

  /// Returns false for the same server, and for a removed one.
  bool are_neighbors(ServerId first, ServerId second) const {
    return first != second && !is_removed_[first] && !is_removed_[second] &&
           (pairs_.empty() || pairs_[first * is_removed_.size() + second]);
  }

 private:
  void add_pair(ServerId first, ServerId second);
  /// Pairs each server that is not removed with the next `radius` ones of the cyclic `order`.
  void add_ring(std::vector<ServerId> order, size_t radius);

  std::vector<bool> is_removed_;
  /// Empty for a full mesh.
  std::vector<bool> pairs_;
};

}  // namespace flowdisk
