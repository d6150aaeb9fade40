#include "placement/load_shedding.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <ranges>

#include "placement/group_reconciler.h"
#include "placement/home_assignment.h"
#include "placement/machines.h"
#include "placement/map_transitions.h"

namespace flowdisk {
namespace {

/// Loads that differ by less than this fraction count as equal.
constexpr double kLoadTolerance = 0.08;

double get_utilization(const ServerWriteLoad& load, double extra_rate = 0) {
  return (load.rate + extra_rate) / load.capacity;
}

ServerWriteLoad sum_peer_loads(const std::vector<ServerWriteLoad>& loads, ServerId server) {
  ServerWriteLoad sum;
  for (ServerId peer = 0; peer < loads.size(); ++peer) {
    if (peer != server && loads[peer].capacity > 0) {
      sum.rate += loads[peer].rate;
      sum.capacity += loads[peer].capacity;
    }
  }
  return sum;
}

/// Returns the entries of `rates` in ascending order of `get_key(group, rate)`.
template <typename Function>
std::vector<std::pair<GroupId, double>> sort_groups(const GroupRates& rates, Function get_key) {
  std::vector<std::pair<GroupId, double>> groups(rates.begin(), rates.end());
  std::ranges::sort(groups, {}, [&](const auto& entry) {
    return std::pair(get_key(entry.first, entry.second), entry.first);
  });
  return groups;
}

std::optional<ServerId> find_other_complete_member(const pb::ClusterMap& map,
                                                   const pb::Group& group, ServerId server) {
  for (const pb::Member& member : group.members()) {
    if (member.server() != server && member.state() == pb::Member::COMPLETE &&
        map.servers(member.server()).is_up()) {
      return member.server();
    }
  }
  return std::nullopt;
}

}  // namespace

double sum_rates(const GroupRates& rates) {
  const auto values = std::views::values(rates);
  return std::accumulate(values.begin(), values.end(), 0.0);
}

GroupRates estimate_group_rates(GroupRates units, double squared_units, double seconds) {
  const double mean = sum_rates(units) / std::max<double>(1, units.size());
  double squared_deviation = 0;
  for (const double value : std::views::values(units)) {
    squared_deviation += (value - mean) * (value - mean);
  }
  const double weight =
      squared_deviation > squared_units ? 1 - squared_units / squared_deviation : 0;
  for (double& value : std::views::values(units)) {
    // Without any request, all groups count equally.
    value = std::max(1.0, std::lerp(mean, value, weight)) / seconds;
  }
  return units;
}

std::optional<pb::ClusterMap> shed_groups(const pb::ClusterMap& map, ServerId server,
                                          std::vector<ServerWriteLoad> loads,
                                          const GroupRates& group_rates, double kept_rate) {
  loads.resize(map.servers_size());
  ServerWriteLoad peers = sum_peer_loads(loads, server);
  // A late server slows every disk, so the rates are below the demand by a factor that is unknown,
  // but the same on all servers.
  double max_utilization = get_utilization(loads[server]) / (1 + kLoadTolerance);
  const auto peer_count =
      std::ranges::count_if(loads, [](const auto& load) { return load.capacity > 0; }) - 1;
  if (loads[server].capacity * peer_count < kKeptLoadFraction * peers.capacity) {
    // What a much slower server sheds is little for its peers, even if they seem as busy.
    max_utilization = std::max(max_utilization, (1 + kLoadTolerance / 2) * get_utilization(peers));
  }
  if (peers.capacity == 0 || get_utilization(peers) >= max_utilization) {
    return std::nullopt;
  }
  const std::vector groups = sort_groups(group_rates, [&](GroupId index, double rate) {
    const pb::Group& group = map.groups(index);
    const pb::Member* member = find_member(group, server);
    // Leaving a group that still has a substitute costs no redundancy.
    const bool is_free = member != nullptr && !is_full_copy(*member) && group.members_size() > 2;
    return std::pair(!is_free, -rate);
  });

  pb::ClusterMap next = advance_epoch(map);
  PlacementLoad placement = count_members(map);
  const double total_rate = sum_rates(group_rates);
  // So small a share adds nothing to the pool, and large requests would still wait for it.
  kept_rate = kept_rate < kLoadTolerance * total_rate ? 0 : kept_rate;
  double shed_rate = 0;
  double visited_rate = 0;
  for (const auto& [index, rate] : groups) {
    // The second condition keeps the idle groups of a server whose hot group cannot move.
    if (total_rate - shed_rate <= kept_rate ||
        total_rate - visited_rate < kLoadTolerance * (visited_rate - shed_rate)) {
      break;
    }
    visited_rate += rate;
    pb::Group& group = *next.mutable_groups(index);
    const std::optional<ServerId> partner = find_other_complete_member(map, group, server);
    if (!partner || find_member(group, server) == nullptr) {
      continue;
    }
    if (group.members_size() == 2) {
      const std::optional<ServerId> substitute =
          placement.choose_partner(*partner, [&](ServerId peer) {
            const pb::ServerEntry& entry = map.servers(peer);
            const ServerWriteLoad& load = loads[peer];
            return peer != server && entry.is_up() && entry.mode() == pb::ServerEntry::ACTIVE &&
                   get_overlap(map, *partner, peer) <= get_overlap(map, *partner, server) &&
                   load.capacity > 0 && !load.is_late &&
                   get_utilization(load) <= (1 + kLoadTolerance) * get_utilization(peers) &&
                   get_utilization(load, rate) < max_utilization;
          });
      if (!substitute) {
        continue;
      }
      add_backfilling_member(next, group, *substitute);
      placement.add_group({*partner}, -1);
      placement.add_group({*partner, *substitute});
      loads[*substitute].rate += rate;
      peers.rate += rate;
    }
    remove_member(next, group, server);
    if (is_home_server(group, server)) {
      group.add_shed_homes(server);
    }
    shed_rate += rate;
  }
  if (shed_rate == 0) {
    return std::nullopt;
  }
  reconcile_groups(map, next);
  return next;
}

std::optional<pb::ClusterMap> shed_groups_of_down_server(const pb::ClusterMap& map,
                                                         ServerId server) {
  pb::ClusterMap next = advance_epoch(map);
  for (pb::Group& group : *next.mutable_groups()) {
    group.add_shed_homes(server);
  }
  reconcile_groups(map, next);
  return map.servers(server).is_up() ? std::nullopt : std::optional(std::move(next));
}

bool has_recovered(ServerId server, const std::vector<ServerWriteLoad>& loads,
                   const GroupRates& shed_rates, double late_capacity) {
  const double shed_rate = sum_rates(shed_rates);
  const double utilization = get_utilization(loads[server], shed_rate);
  const ServerWriteLoad peers = sum_peer_loads(loads, server);
  // The second case is a server that is slower than its peers even when it is healthy. A fall of
  // the demand alone is no recovery, because the demand will return.
  return (peers.capacity > 0 &&
          utilization <= (1 + kLoadTolerance / 2) * get_utilization(peers, -shed_rate)) ||
         (utilization <= kKeptLoadFraction &&
          kKeptLoadFraction * loads[server].capacity > late_capacity);
}

std::optional<pb::ClusterMap> restore_groups(const pb::ClusterMap& map, ServerId server,
                                             const GroupRates& shed_rates, double max_rate) {
  std::optional<pb::ClusterMap> next;
  for (const auto& [index, rate] :
       sort_groups(shed_rates, [](GroupId, double rate) { return rate; })) {
    if (!has_shed_group(map.groups(index), server)) {
      continue;
    }
    if (!next) {
      next = advance_epoch(map);
    } else if (rate > max_rate) {
      break;
    }
    max_rate -= rate;
    add_backfilling_member(*next, *next->mutable_groups(index), server);
  }
  if (next) {
    reconcile_groups(map, *next);
  }
  return next;
}

}  // namespace flowdisk
