#include "placement/home_assignment.h"

#include <algorithm>
#include <numeric>
#include <tuple>

#include "placement/cluster_map.h"
#include "placement/machines.h"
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

/// Returns the servers in an order in which neighbours are in different failure domains, or on
/// different machines if they have none.
std::vector<ServerId> interleave_domains(const pb::ClusterMap& map) {
  std::vector<int> ranks(map.servers_size());
  for (ServerId server = 0; server < ranks.size(); ++server) {
    const std::string& domain = map.servers(server).failure_domain();
    for (ServerId earlier = 0; earlier < server; ++earlier) {
      ranks[server] += domain.empty() ? share_machine(map, earlier, server)
                                      : domain == map.servers(earlier).failure_domain();
    }
  }
  std::vector<ServerId> order(ranks.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::sort(order, {}, [&](ServerId server) { return std::pair(ranks[server], server); });
  return order;
}

/// Returns, for each group, the cyclic distance to the nearest group that has `server` as a home.
std::vector<int> measure_distances(const pb::ClusterMap& map, ServerId server) {
  const int group_count = map.groups_size();
  std::vector<int> distances(group_count, group_count);
  for (const bool is_forward : {true, false}) {
    int distance = group_count;
    for (int step = 0; step < 2 * group_count; ++step) {
      const int index = is_forward ? step % group_count : group_count - 1 - step % group_count;
      distance =
          std::ranges::count(map.groups(index).home_servers(), server) > 0 ? 0 : distance + 1;
      distances[index] = std::min(distances[index], distance);
    }
  }
  return distances;
}

/// Moves one home to `receiver` from a server with at least two more. Prefers a group far from the
/// receiver's other groups, so that a hot range of a disk keeps cycling through all servers.
bool move_home_to(pb::ClusterMap& map, ServerId receiver, PlacementLoad& load) {
  const std::vector<int> distances = measure_distances(map, receiver);
  std::optional<std::tuple<int, int, int, int, int>> best;
  for (int index = 0; index < map.groups_size(); ++index) {
    for (const int slot : {0, 1}) {
      const ServerId donor = map.groups(index).home_servers(slot);
      const ServerId partner = map.groups(index).home_servers(1 - slot);
      if (load.get_group_count(donor) < load.get_group_count(receiver) + 2 ||
          !can_move_home(map, index, donor, receiver)) {
        continue;
      }
      const std::tuple candidate(-load.get_group_count(donor), -distances[index],
                                 load.get_pair_count(receiver, partner), index, slot);
      best = std::min(best.value_or(candidate), candidate);
    }
  }
  if (best) {
    replace_home(*map.mutable_groups(std::get<3>(*best)), std::get<4>(*best), receiver, load);
  }
  return best.has_value();
}

}  // namespace

bool can_move_home(const pb::ClusterMap& map, GroupId index, ServerId donor, ServerId receiver) {
  if (index >= static_cast<GroupId>(map.groups_size())) {
    return false;
  }
  const pb::Group& group = map.groups(index);
  const ServerId partner = group.home_servers(group.home_servers(0) == donor ? 1 : 0);
  return is_home_server(group, donor) &&
         get_overlap(map, partner, receiver) <= get_overlap(map, partner, donor);
}

void move_home(pb::ClusterMap& map, GroupId index, ServerId donor, ServerId receiver) {
  std::ranges::replace(*map.mutable_groups(index)->mutable_home_servers(), donor, receiver);
}

PlacementLoad::PlacementLoad(const pb::ClusterMap& map)
    : map_(map),
      server_count_(map.servers_size()),
      pair_counts_(server_count_ * server_count_),
      is_on_slow_machine_(server_count_) {
  for (ServerId evicted = 0; evicted < server_count_; ++evicted) {
    for (ServerId server = 0; server < server_count_ && is_out_voluntarily(map.servers(evicted));
         ++server) {
      is_on_slow_machine_[server] =
          is_on_slow_machine_[server] || share_machine(map, evicted, server);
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
    return std::tuple(get_overlap(map_, server, partner), map_.servers(server).is_short_of_space(),
                      is_on_slow_machine_[server], get_group_count(server),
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
  const std::vector<ServerId> order = interleave_domains(map);
  const size_t server_count = order.size();
  for (uint32_t index = 0; index < group_count; ++index) {
    const ServerId first = order[index % server_count];
    std::vector<ServerId> partners;
    Overlap least_overlap = Overlap::kSameServer;
    for (size_t step = 1; step < server_count; ++step) {
      const ServerId server = order[(index + step) % server_count];
      const Overlap overlap = get_overlap(map, first, server);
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
  rebalance_homes(map);
}

void rebalance_homes(pb::ClusterMap& map) {
  PlacementLoad load(map);
  for (const pb::Group& group : map.groups()) {
    load.add_group(list_homes(group));
  }
  const auto is_eligible = [&](ServerId server) { return is_active(map, server); };
  for (pb::Group& group : *map.mutable_groups()) {
    for (const int slot : {1, 0}) {
      const ServerId home = group.home_servers(slot);
      const ServerId partner = group.home_servers(1 - slot);
      const ServerId best = load.choose_partner(partner, is_eligible).value();
      if (!is_active(map, home) ||
          get_overlap(map, best, partner) < get_overlap(map, home, partner)) {
        replace_home(group, slot, best, load);
      }
    }
  }
  for (bool has_moved = true; has_moved;) {
    has_moved = false;
    for (int server = 0; server < map.servers_size(); ++server) {
      has_moved |= is_active(map, server) && !map.servers(server).is_short_of_space() &&
                   move_home_to(map, server, load);
    }
  }
}

}  // namespace flowdisk
