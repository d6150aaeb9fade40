#include "placement/hot_group_exchange.h"

#include <algorithm>

#include "placement/group_reconciler.h"
#include "placement/home_assignment.h"
#include "placement/map_transitions.h"

namespace flowdisk {
namespace {

/// An exchange must leave the receiver this much less utilized than the donor was.
constexpr double kMinGain = 0.08;

double get_utilization(const ServerWriteLoad& load, double extra_rate) {
  return (load.rate + extra_rate) / load.capacity;
}

void exclude_busy_servers(const pb::ClusterMap& map, std::vector<ServerWriteLoad>& loads) {
  for (const pb::Group& group : map.groups()) {
    if (group.members_size() != 2 || count_live_copies(map, group) != 2) {
      for (const pb::Member& member : group.members()) {
        // The partner that stays in a moving group keeps its load.
        if (member.state() != pb::Member::COMPLETE || !is_home_server(group, member.server())) {
          loads[member.server()].capacity = 0;
        }
      }
    }
  }
}

}  // namespace

std::optional<pb::ClusterMap> exchange_hot_groups(const pb::ClusterMap& map, ServerId server,
                                                  const std::vector<HotGroup>& hot_groups,
                                                  std::vector<ServerWriteLoad> loads) {
  loads.resize(map.servers_size());
  exclude_busy_servers(map, loads);
  if (loads[server].capacity == 0 || summarize_groups(map).degraded_count > 0) {
    return std::nullopt;
  }
  std::optional<pb::ClusterMap> next;
  for (const auto& [hot_group, rate] : hot_groups) {
    const pb::ClusterMap& current = next ? *next : map;
    std::optional<std::pair<ServerId, GroupId>> best;
    double best_utilization = get_utilization(loads[server], 0) - kMinGain;
    for (ServerId peer = 0; peer < loads.size(); ++peer) {
      const ServerWriteLoad& load = loads[peer];
      const auto cold_group = std::ranges::find_if(load.cold_groups, [&](GroupId group) {
        return can_move_home(current, group, peer, server);
      });
      if (load.capacity > 0 && get_utilization(load, rate) < best_utilization &&
          cold_group != load.cold_groups.end() && can_move_home(current, hot_group, server, peer)) {
        best = {peer, *cold_group};
        best_utilization = get_utilization(load, rate);
      }
    }
    if (best) {
      if (!next) {
        next = advance_epoch(map);
      }
      move_home(*next, hot_group, server, best->first);
      move_home(*next, best->second, best->first, server);
      loads[server].rate -= rate;
      loads[best->first].rate += rate;
    }
  }
  if (next) {
    reconcile_groups(map, *next);
  }
  return next;
}

}  // namespace flowdisk
