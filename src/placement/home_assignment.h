// Chooses the servers of each group: evenly, across machines and failure domains, and with few
// moves.
#pragma once

#include <absl/functional/function_ref.h>

#include <optional>
#include <vector>

#include "base/types.h"
#include "protocol/cluster_map.pb.h"

namespace flowdisk {

/// Returns true if `donor` is a home server of the group, and `receiver` has no more in common with
/// the other one than `donor` has.
bool can_move_home(const pb::ClusterMap& map, GroupId index, ServerId donor, ServerId receiver);
void move_home(pb::ClusterMap& map, GroupId index, ServerId donor, ServerId receiver);

/// Counts, for each server, its groups and the groups that it shares with each other server.
class PlacementLoad {
 public:
  explicit PlacementLoad(const pb::ClusterMap& map);

  void add_group(const std::vector<ServerId>& servers, int count = 1);
  int get_group_count(ServerId server) const { return get_pair_count(server, server); }
  int get_pair_count(ServerId first, ServerId second) const {
    return pair_counts_[first * server_count_ + second];
  }

  /// Returns the best eligible partner for `partner`: the one with the least `Overlap`,
  /// then one that is not short of space, one that is not on a slow machine, the least loaded, and
  /// the one that shares the fewest groups with it.
  std::optional<ServerId> choose_partner(ServerId partner,
                                         absl::FunctionRef<bool(ServerId)> is_eligible) const;

 private:
  const pb::ClusterMap& map_;
  size_t server_count_;
  std::vector<int> pair_counts_;
  /// A server of the same machine is slow or on leave, so this one may have to follow.
  std::vector<bool> is_on_leaving_machine_;
};

/// Adds `group_count` groups with home servers. Consecutive groups cycle through all servers, and
/// each cycle pairs the servers differently.
void create_groups(pb::ClusterMap& map, uint32_t group_count);

/// Replaces the home servers that are not active, then evens out the load. Requires two active
/// servers.
void rebalance_homes(pb::ClusterMap& map);

}  // namespace flowdisk
