// Which servers exchange heartbeats. See journal/large-pools.md.
#pragma once

#include <vector>

#include "base/types.h"
#include "protocol/cluster_map.pb.h"

namespace flowdisk {

/// Up to this many servers, all are neighbors.
inline constexpr int kMaxFullMeshServerCount = 32;

/// In a large pool, this many consecutive servers form a block. One of its first `kRecorderCount`
/// servers records the store positions of all, which a single server may do less often.
inline constexpr ServerId kBlockServerCount = 16;
inline constexpr ServerId kRecorderCount = 2;

inline ServerId get_block_start(ServerId server) { return server - server % kBlockServerCount; }

/// Returns false until the upgrade is finalized, because release 0.2.1 evicts a server that sends
/// it no heartbeat.
bool is_large_pool(const pb::ClusterMap& map);

/// A symmetric relation. In a large pool, a server's neighbors are the servers that hold its
/// groups, the recorders of its block, the nearest ones on a ring that cycles through the failure
/// domains, and the nearest indexes. The ring gives each server voters in many domains. The indexes
/// give each one a path to the committer.
class Neighborhood {
 public:
  explicit Neighborhood(const pb::ClusterMap& map);

  /// Returns false for the same server, and for a removed one.
  bool are_neighbors(ServerId first, ServerId second) const {
    return first != second && !is_removed_[first] && !is_removed_[second] &&
           (pairs_.empty() || pairs_[first * is_removed_.size() + second]);
  }
  /// Ascending.
  std::vector<ServerId> list_neighbors(ServerId server) const;

 private:
  void add_pair(ServerId first, ServerId second);
  /// Pairs each server that is not removed with the next `radius` ones of the cyclic `order`.
  void add_ring(std::vector<ServerId> order, size_t radius);

  std::vector<bool> is_removed_;
  /// Empty for a full mesh.
  std::vector<bool> pairs_;
};

}  // namespace flowdisk
