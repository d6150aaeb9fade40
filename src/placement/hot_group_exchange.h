// Relieves a server that reserved writes overload. Reads can choose between two copies, but a write
// needs both, so only a move of the hot groups helps.
#pragma once

#include <optional>
#include <vector>

#include "placement/cluster_map.h"

namespace flowdisk {

/// Rates are reserved write units per second.
struct ServerWriteLoad {
  double rate = 0;
  /// 0 excludes the server.
  double capacity = 0;
  /// The server's groups with the lowest rates.
  std::vector<GroupId> cold_groups;
};

struct HotGroup {
  GroupId group = 0;
  double rate = 0;
};

/// Exchanges some of `server`'s `hot_groups`, in order, for cold groups of less loaded servers, so
/// that every server keeps its group count. `loads` is indexed by server. Servers with a move or
/// rebuild in progress take no part. Returns no map if no exchange lowers the higher of two loads.
std::optional<pb::ClusterMap> exchange_hot_groups(const pb::ClusterMap& map, ServerId server,
                                                  const std::vector<HotGroup>& hot_groups,
                                                  std::vector<ServerWriteLoad> loads);

}  // namespace flowdisk
