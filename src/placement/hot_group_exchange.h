// Relieves a server that reserved writes overload. Reads can choose between two copies, but a write
// needs both, so only a move of the hot groups helps. See journal/qos-overload-and-skew.md.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "placement/cluster_map.h"

namespace flowdisk {

/// Rates are reserved write units per second.
struct ServerWriteLoad {
  double rate = 0;
  /// 0 excludes the server.
  double capacity = 0;
  /// The groups that it offers in exchange, the coldest first.
  std::vector<GroupId> cold_groups;
};

struct HotGroup {
  GroupId group = 0;
  double rate = 0;
};

/// Exchanges some of `server`'s `hot_groups`, in order, for cold groups of the same group set on
/// less loaded servers, as planned moves. Every server thus keeps its amount of data. `loads` is
/// indexed by server. Returns nothing while a group is degraded or `server` takes part in a move,
/// or if no exchange lowers the higher of two loads.
std::optional<pb::ClusterMap> exchange_hot_groups(const pb::ClusterMap& map, ServerId server,
                                                  std::span<const HotGroup> hot_groups,
                                                  std::vector<ServerWriteLoad> loads);

}  // namespace flowdisk
