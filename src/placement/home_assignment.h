// Chooses the servers of each group: in proportion to their weights, across machines and failure
// domains, and with few moves. Each group set is balanced by itself, because its groups have a size
// and a load of their own.
#pragma once

#include <absl/functional/function_ref.h>

#include <optional>
#include <vector>

#include "placement/machines.h"

namespace flowdisk {

/// Returns true if `donor` is a home server of `group`, and `receiver` has no more in common with
/// the other one than `donor` has.
bool can_move_home(const Topology& topology, const pb::Group& group, ServerId donor,
                   ServerId receiver);
void move_home(pb::ClusterMap& map, GroupId index, ServerId donor, ServerId receiver);

/// Counts, for each server, its groups and the groups that it shares with each other server.
class PlacementLoad {
 public:
  explicit PlacementLoad(const pb::ClusterMap& map);

  void add_group(const std::vector<ServerId>& servers, int count = 1);
  const Topology& get_topology() const { return topology_; }
  int get_group_count(ServerId server) const { return get_pair_count(server, server); }
  /// Returns the server's groups per weight, with `added_count` more groups.
  double get_density(ServerId server, int added_count = 0) const {
    return (get_group_count(server) + added_count) / weights_[server];
  }
  int get_pair_count(ServerId first, ServerId second) const {
    return pair_counts_[first * server_count_ + second];
  }

  /// Returns the best eligible partner for `partner`: the one with the least `Overlap`,
  /// then one that is not short of space, one whose machine is not leaving, the least loaded, and
  /// the one that shares the fewest groups with it.
  std::optional<ServerId> choose_partner(ServerId partner,
                                         absl::FunctionRef<bool(ServerId)> is_eligible) const;

 private:
  const pb::ClusterMap& map_;
  Topology topology_;
  std::vector<double> weights_;
  size_t server_count_;
  std::vector<int> pair_counts_;
  /// Indexed by machine. One of its servers is out for its slowness or for a planned restart, so
  /// the others may follow.
  std::vector<bool> is_machine_leaving_;
};

/// Appends `group_count` groups as the map's newest group set, with their home servers as complete
/// members. Consecutive groups cycle through all active servers, and each cycle pairs the servers
/// differently.
void create_groups(pb::ClusterMap& map, uint32_t group_count);

/// Replaces the home servers that are not active, then evens out the load. Requires two active
/// servers.
void rebalance_homes(pb::ClusterMap& map);

}  // namespace flowdisk
