// Takes a server that cannot carry its reserved writes out of groups, and returns it to them. Reads
// can choose between two copies, but a write needs every member. docs/qos.md derives the constants.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "placement/cluster_map.h"

namespace flowdisk {

/// A late server keeps this fraction of the reserved load that it delivered.
inline constexpr double kKeptLoadFraction = 0.75;

/// Rates are units per second.
struct ServerWriteLoad {
  /// Of reserved writes.
  double rate = 0;
  /// 0 for a server whose load is unknown.
  double capacity = 0;
  bool is_late = false;
};

/// The rate of reserved writes of each group.
using GroupRates = std::map<GroupId, double>;

double sum_rates(const GroupRates& rates);

/// Converts each group's `units` in `seconds` to a rate. Removes the part of their spread that
/// random arrivals explain, whose variance is the requests' sum of `squared_units`: a group that
/// was busy by chance would take less load with it than measured.
GroupRates estimate_group_rates(GroupRates units, double squared_units, double seconds);

/// Removes `server` from its groups, the hottest first, until the `group_rates` of the others add
/// up to `kept_rate`. Each group gets a substitute, as in a failover. `loads` is indexed by server.
/// Keeps a group that has no other complete copy, or that would overload every eligible substitute.
/// Returns no map if no group can move.
std::optional<pb::ClusterMap> shed_groups(const pb::ClusterMap& map, ServerId server,
                                          std::vector<ServerWriteLoad> loads,
                                          const GroupRates& group_rates, double kept_rate);

/// Makes a down server rejoin without its groups. Returns no map if it is up.
std::optional<pb::ClusterMap> shed_groups_of_down_server(const pb::ClusterMap& map,
                                                         ServerId server);

/// Returns true if `server` could also carry the groups of `shed_rates`. `late_capacity` is the
/// capacity with which it was last late, or 0.
bool has_recovered(ServerId server, const std::vector<ServerWriteLoad>& loads,
                   const GroupRates& shed_rates, double late_capacity);

/// Adds `server` as a backfilling member to the coldest groups of `shed_rates` that it has shed:
/// one, and more while their rates add up to at most `max_rate`. Returns no map if there is none.
std::optional<pb::ClusterMap> restore_groups(const pb::ClusterMap& map, ServerId server,
                                             const GroupRates& shed_rates, double max_rate);

}  // namespace flowdisk
