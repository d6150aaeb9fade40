#include "placement/hot_group_exchange.h"

#include <algorithm>

#include "placement/group_reconciler.h"
#include "placement/group_sets.h"
#include "placement/home_assignment.h"
#include "placement/map_transitions.h"

namespace flowdisk {
namespace {

/// An exchange must leave the receiver this much less utilized than the donor was.
constexpr double kMinGain = 0.08;

double get_utilization(const ServerWriteLoad& load, double extra_rate) {
  return (load.rate + extra_rate) / load.capacity;
}

/// The load of a server that receives or leaves a group is about to change.
void exclude_moving_servers(const pb::ClusterMap& map, std::vector<ServerWriteLoad>& loads) {
  for (const pb::Group& group : map.groups()) {
    for (const pb::Member& member : group.members()) {
      if (member.state() != pb::Member::COMPLETE || !is_home_server(group, member.server())) {
        loads[member.server()].capacity = 0;
      }
    }
  }
}

}  // namespace

std::optional<pb::ClusterMap> exchange_hot_groups(const pb::ClusterMap& map, ServerId server,
                                                  std::span<const HotGroup> hot_groups,
                                                  std::vector<ServerWriteLoad> loads) {
  loads.resize(map.servers_size());
  exclude_moving_servers(map, loads);
  if (loads[server].capacity == 0 || summarize_groups(map).degraded_count > 0) {
    return std::nullopt;
  }
  const Topology topology(map);
  pb::ClusterMap next = advance_epoch(map);
  bool has_moved = false;
  for (const HotGroup& hot : hot_groups) {
    std::optional<std::pair<ServerId, GroupId>> best;
    double best_utilization = get_utilization(loads[server], 0) - kMinGain;
    for (ServerId peer = 0; peer < loads.size(); ++peer) {
      const ServerWriteLoad& load = loads[peer];
      const auto cold_group = std::ranges::find_if(load.cold_groups, [&](GroupId group) {
        return std::cmp_less(group, map.groups_size()) &&
               find_group_set(map, group) == find_group_set(map, hot.group) &&
               can_move_home(topology, next.groups(group), peer, server);
      });
      if (load.capacity > 0 && get_utilization(load, hot.rate) < best_utilization &&
          map.servers(peer).mode() == pb::ServerEntry::ACTIVE &&
          cold_group != load.cold_groups.end() &&
          can_move_home(topology, next.groups(hot.group), server, peer)) {
        best = {peer, *cold_group};
        best_utilization = get_utilization(load, hot.rate);
      }
    }
    if (best) {
      has_moved = true;
      move_home(next, hot.group, server, best->first);
      move_home(next, best->second, best->first, server);
      loads[server].rate -= hot.rate;
      loads[best->first].rate += hot.rate;
    }
  }
  if (!has_moved) {
    return std::nullopt;
  }
  reconcile_groups(map, next);
  return next;
}

}  // namespace flowdisk
