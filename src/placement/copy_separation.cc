#include "placement/copy_separation.h"

#include <algorithm>

#include "placement/group_reconciler.h"
#include "placement/home_assignment.h"
#include "placement/machines.h"
#include "placement/map_transitions.h"
#include "placement/partition.h"

namespace flowdisk {
namespace {

/// Below the share at which `balance_space` moves groups away again.
constexpr double kMaxReceiverShare = 0.75;

bool is_settled(const pb::ClusterMap& map, const pb::Group& group) {
  return group.members_size() == 2 && count_live_copies(map, group) == 2;
}

bool is_at_home(const pb::Group& group) {
  return std::ranges::all_of(group.home_servers(),
                             [&](ServerId home) { return find_member(group, home) != nullptr; });
}

}  // namespace

std::optional<pb::ClusterMap> separate_copies(const pb::ClusterMap& map,
                                              std::vector<ServerSpace> spaces) {
  PlacementLoad load(map);
  for (const pb::Group& group : map.groups()) {
    if (!is_settled(map, group)) {
      return std::nullopt;
    }
    load.add_group({group.members(0).server(), group.members(1).server()});
  }
  // Striping gives every group about the same amount of data.
  std::vector<double> mean_group_bytes(spaces.size());
  for (ServerId server = 0; server < spaces.size(); ++server) {
    mean_group_bytes[server] =
        spaces[server].needed_bytes / std::max(1, load.get_group_count(server));
  }
  std::optional<pb::ClusterMap> next;
  for (int index = 0; index < map.groups_size(); ++index) {
    const pb::Group& group = map.groups(index);
    ServerId donor = group.members(0).server();
    ServerId partner = group.members(1).server();
    if (!is_at_home(group) || !share_machine(map, donor, partner)) {
      continue;
    }
    if (load.get_group_count(donor) < load.get_group_count(partner)) {
      std::swap(donor, partner);
    }
    const double group_bytes = mean_group_bytes[donor];
    const std::optional<ServerId> receiver = load.choose_partner(partner, [&](ServerId server) {
      const pb::ServerEntry& entry = map.servers(server);
      return entry.is_up() && entry.mode() == pb::ServerEntry::ACTIVE &&
             !entry.is_short_of_space() && !share_machine(map, partner, server) &&
             !is_partitioned_from_group(map, group, server) &&
             spaces[server].needed_bytes + group_bytes <
                 kMaxReceiverShare * spaces[server].capacity_bytes;
    });
    if (!receiver) {
      continue;
    }
    if (!next) {
      next = advance_epoch(map);
    }
    move_home(*next, index, donor, *receiver);
    load.add_group({donor, partner}, -1);
    load.add_group({*receiver, partner});
    // The donor's space stays in use until the move has ended.
    spaces[*receiver].needed_bytes += group_bytes;
  }
  if (next) {
    reconcile_groups(map, *next);
  }
  return next;
}

}  // namespace flowdisk
