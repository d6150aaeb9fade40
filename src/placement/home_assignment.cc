#include "placement/home_assignment.h"

#include <algorithm>
#include <tuple>

#include "placement/cluster_map.h"
#include "placement/group_sets.h"
#include "placement/planned_restart.h"
#include "placement/server_weights.h"
#include "placement/voluntary_eviction.h"

namespace flowdisk {
namespace {

bool is_active(const pb::ClusterMap& map, ServerId server) {
  return map.servers(server).mode() == pb::ServerEntry::ACTIVE;
}

std::vector<ServerId> list_homes(const pb::Group& group) {
  return {group.home_servers().begin(), group.home_servers().end()};
}

void replace_home(pb::Group& group, int slot, ServerId server, PlacementLoad& load) {
  load.add_group(list_homes(group), -1);
  group.set_home_servers(slot, server);
  load.add_group(list_homes(group));
}

/// Returns, for each group of `set`, the cyclic distance to the nearest one that has `server` as a
/// home.
std::vector<int> measure_distances(const pb::ClusterMap& map, GroupSet set, ServerId server) {
  const auto group_count = static_cast<int>(set.count);
  std::vector<int> distances(group_count, group_count);
  for (const bool is_forward : {true, false}) {
    int distance = group_count;
    for (int step = 0; step < 2 * group_count; ++step) {
      const int index = is_forward ? step % group_count : group_count - 1 - step % group_count;
      distance = is_home_server(map.groups(set.first + index), server) ? 0 : distance + 1;
      distances[index] = std::min(distances[index], distance);
    }
  }
  return distances;
}

/// Moves one home to `receiver` from a server that was denser than `receiver` becomes. Prefers a
/// group far from the receiver's other groups, so that a hot range of a disk keeps cycling through
/// all servers.
bool move_home_to(pb::ClusterMap& map, GroupSet set, ServerId receiver, PlacementLoad& load) {
  const auto is_donor = [&](ServerId server) {
    return load.get_density(server) > load.get_density(receiver, 1);
  };
  if (std::ranges::none_of(std::views::iota(0, map.servers_size()), is_donor)) {
    return false;
  }
  const std::vector<int> distances = measure_distances(map, set, receiver);
  std::optional<std::tuple<double, int, int, GroupId, int>> best;
  for (const GroupId index : set.list_groups()) {
    for (const int slot : {0, 1}) {
      const ServerId donor = map.groups(index).home_servers(slot);
      const ServerId partner = map.groups(index).home_servers(1 - slot);
      if (!is_donor(donor) ||
          !can_move_home(load.get_topology(), map.groups(index), donor, receiver)) {
        continue;
      }
      const std::tuple candidate(-load.get_density(donor), -distances[index - set.first],
                                 load.get_pair_count(receiver, partner), index, slot);
      best = std::min(best.value_or(candidate), candidate);
    }
  }
  if (best) {
    replace_home(*map.mutable_groups(std::get<3>(*best)), std::get<4>(*best), receiver, load);
  }
  return best.has_value();
}

void rebalance_set(pb::ClusterMap& map, GroupSet set) {
  PlacementLoad load(map);
  for (const GroupId index : set.list_groups()) {
    load.add_group(list_homes(map.groups(index)));
  }
  const auto is_eligible = [&](ServerId server) { return is_active(map, server); };
  for (const GroupId index : set.list_groups()) {
    pb::Group& group = *map.mutable_groups(index);
    for (const int slot : {1, 0}) {
      const ServerId home = group.home_servers(slot);
      const ServerId partner = group.home_servers(1 - slot);
      const Overlap overlap = load.get_topology().get_overlap(home, partner);
      if (is_active(map, home) && overlap == Overlap::kNone) {
        continue;
      }
      const ServerId best = load.choose_partner(partner, is_eligible).value();
      if (!is_active(map, home) || load.get_topology().get_overlap(best, partner) < overlap) {
        replace_home(group, slot, best, load);
      }
    }
  }
  for (bool has_moved = true; has_moved;) {
    has_moved = false;
    for (int server = 0; server < map.servers_size(); ++server) {
      has_moved |= is_active(map, server) && !map.servers(server).is_short_of_space() &&
                   move_home_to(map, set, server, load);
    }
  }
}

}  // namespace

bool can_move_home(const Topology& topology, const pb::Group& group, ServerId donor,
                   ServerId receiver) {
  const ServerId partner = group.home_servers(group.home_servers(0) == donor ? 1 : 0);
  return is_home_server(group, donor) &&
         topology.get_overlap(partner, receiver) <= topology.get_overlap(partner, donor);
}

void move_home(pb::ClusterMap& map, GroupId index, ServerId donor, ServerId receiver) {
  std::ranges::replace(*map.mutable_groups(index)->mutable_home_servers(), donor, receiver);
}

PlacementLoad::PlacementLoad(const pb::ClusterMap& map)
    : map_(map),
      topology_(map),
      weights_(list_weights(map)),
      server_count_(map.servers_size()),
      pair_counts_(server_count_ * server_count_),
      is_machine_leaving_(server_count_) {
  for (ServerId server = 0; server < server_count_; ++server) {
    const pb::ServerEntry& entry = map.servers(server);
    if (is_out_voluntarily(entry) || is_restarting(entry)) {
      is_machine_leaving_[topology_.get_machine(server)] = true;
    }
  }
}

void PlacementLoad::add_group(const std::vector<ServerId>& servers, int count) {
  for (const ServerId first : servers) {
    for (const ServerId second : servers) {
      pair_counts_[first * server_count_ + second] += count;
    }
  }
}

std::optional<ServerId> PlacementLoad::choose_partner(
    ServerId partner, absl::FunctionRef<bool(ServerId)> is_eligible) const {
  const auto rank = [&](ServerId server) {
    return std::tuple(topology_.get_overlap(server, partner),
                      map_.servers(server).is_short_of_space(),
                      is_machine_leaving_[topology_.get_machine(server)], get_density(server, 1),
                      get_pair_count(server, partner));
  };
  std::optional<ServerId> best;
  for (ServerId server = 0; server < server_count_; ++server) {
    if (server != partner && is_eligible(server) && (!best || rank(server) < rank(*best))) {
      best = server;
    }
  }
  return best;
}

void create_groups(pb::ClusterMap& map, uint32_t group_count) {
  const GroupSet set{static_cast<GroupId>(map.groups_size()), group_count};
  if (set.first > 0) {
    map.add_group_set_starts(set.first);
  }
  const Topology topology(map);
  std::vector<ServerId> order = topology.interleave_servers();
  std::erase_if(order, [&](ServerId server) { return !is_active(map, server); });
  const size_t server_count = order.size();
  for (uint32_t index = 0; index < group_count; ++index) {
    const ServerId first = order[index % server_count];
    std::vector<ServerId> partners;
    Overlap least_overlap = Overlap::kSameServer;
    for (size_t step = 1; step < server_count; ++step) {
      const ServerId server = order[(index + step) % server_count];
      const Overlap overlap = topology.get_overlap(first, server);
      if (overlap < least_overlap) {
        least_overlap = overlap;
        partners.clear();
      }
      if (overlap == least_overlap) {
        partners.push_back(server);
      }
    }
    pb::Group& group = *map.add_groups();
    group.add_home_servers(first);
    group.add_home_servers(partners[index / server_count % partners.size()]);
  }
  rebalance_set(map, set);
  for (const GroupId index : set.list_groups()) {
    pb::Group& group = *map.mutable_groups(index);
    group.set_epoch(map.epoch());
    group.set_revision(map.epoch());
    for (const ServerId server : group.home_servers()) {
      pb::Member& member = *group.add_members();
      member.set_server(server);
      member.set_join_epoch(map.epoch());
    }
  }
}

void rebalance_homes(pb::ClusterMap& map) {
  for (uint32_t index = 0; index < count_group_sets(map); ++index) {
    rebalance_set(map, get_group_set(map, index));
  }
}

}  // namespace flowdisk
