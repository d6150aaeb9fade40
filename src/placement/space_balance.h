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
};

/// If `server` needs over 80% of its capacity, gives some of its groups to emptier servers and
/// marks it as short of space. Undoes that once its even share would fit again. Returns nothing if
/// neither applies. `spaces` is indexed by server, and `group_bytes` by group.
std::optional<pb::ClusterMap> balance_space(const pb::ClusterMap& map, ServerId server,
                                            std::vector<ServerSpace> spaces,
                                            const std::vector<double>& group_bytes);

}  // namespace flowdisk
