// Until the operator finalizes an upgrade, the nodes use nothing that the previous release cannot
// continue with, so that any of them can return to it. See journal/finalizing-upgrades.md.
#pragma once

#include "protocol/cluster_map.pb.h"

namespace flowdisk {

/// The values of `pb::ClusterMap::pool_version`. The first two releases leave it 0, and the first
/// leader of a later release finds out which of them ran the pool.
enum PoolVersion : uint8_t {
  /// Release 0.1.0.
  kFirstPoolVersion = 1,
  /// Release 0.1.1: socket names have generations, and servers keep room for a rebuild.
  kSecondPoolVersion = 2,
  /// Releases 0.2.0 and 0.2.1: vhost-user sockets and recoverable deletion.
  kThirdPoolVersion = 3,
  /// Release 0.3.0: every protocol and format that 0.2.1 cannot continue with.
  kCurrentPoolVersion = 4,
};

/// Returns false while a node may run release 0.2.1, or return to it.
inline bool is_upgrade_finalized(const pb::ClusterMap& map) {
  return map.pool_version() >= kCurrentPoolVersion;
}

}  // namespace flowdisk
