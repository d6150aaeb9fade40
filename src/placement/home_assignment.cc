#include "placement/home_assignment.h"

#include <algorithm>
#include <array>
#include <tuple>
#include <utility>

#include "placement/cluster_map.h"
#include "placement/leave.h"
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

/// Evens out the homes. Each move inspects every group, so it works on copies in plain arrays.
class HomeBalancer {
 public:
  HomeBalancer(pb::ClusterMap& map, PlacementLoad& load)
      : map_(map), load_(load), distances_(map.servers_size()) {
    for (const pb::Group& group : map.groups()) {
      homes_.push_back({group.home_servers(0), group.home_servers(1)});
    }
    for (ServerId first = 0; first < distances_.size(); ++first) {
      for (ServerId second = 0; second < distances_.size(); ++second) {
        overlaps_.push_back(get_overlap(map, first, second));
      }
    }
  }

  /// Moves one home to `receiver` from a server with at least two more. Prefers a group far from
  /// the receiver's other groups, so that a hot range of a disk keeps cycling through all servers.
  bool move_home_to(ServerId receiver) {
    const size_t server_count = distances_.size();
    const int min_donor_count = load_.get_group_count(receiver) + 2;
    std::vector<int> counts(server_count);
    for (ServerId server = 0; server < server_count; ++server) {
      counts[server] = load_.get_group_count(server);
    }
    if (std::ranges::max(counts) < min_donor_count) {
      return false;
    }
    const std::vector<int>& distances = get_distances(receiver);
    std::optional<std::tuple<int, int, int, int, int>> best;
    for (int index = 0; index < std::ssize(homes_); ++index) {
      for (const int slot : {0, 1}) {
        const ServerId donor = homes_[index][slot];
        const ServerId partner = homes_[index][1 - slot];
        const Overlap* overlaps = &overlaps_[partner * server_count];
        if (counts[donor] < min_donor_count || overlaps[receiver] > overlaps[donor]) {
          continue;
        }
        const std::tuple candidate(-counts[donor], -distances[index],
                                   load_.get_pair_count(receiver, partner), index, slot);
        if (!best || candidate < *best) {
          best = candidate;
        }
      }
    }
    if (best) {
      const int index = std::get<3>(*best);
      const int slot = std::get<4>(*best);
      replace_home(*map_.mutable_groups(index), slot, receiver, load_);
      distances_[std::exchange(homes_[index][slot], receiver)].clear();
      lower_distances(distances_[receiver], index);
    }
    return best.has_value();
  }

 private:
  /// Accounts for a new home in the group `index`.
  static void lower_distances(std::vector<int>& distances, int index) {
    const auto count = static_cast<int>(distances.size());
    distances[index] = 0;
    for (const int direction : {1, -1}) {
      for (int distance = 1;; ++distance) {
        int& known = distances[(index + count + direction * distance) % count];
        if (known <= distance) {
          break;
        }
        known = distance;
      }
    }
  }

  /// Returns, for each group, the cyclic distance to the nearest group with the home `server`.
  const std::vector<int>& get_distances(ServerId server) {
    std::vector<int>& distances = distances_[server];
    if (!distances.empty()) {
      return distances;
    }
    const int group_count = map_.groups_size();
    distances.assign(group_count, group_count);
    for (const bool is_forward : {true, false}) {
      int distance = group_count;
      for (int step = 0; step < 2 * group_count; ++step) {
        const int index = is_forward ? step % group_count : group_count - 1 - step % group_count;
        distance = std::ranges::count(homes_[index], server) > 0 ? 0 : distance + 1;
        distances[index] = std::min(distances[index], distance);
      }
    }
    return distances;
  }

  pb::ClusterMap& map_;
  PlacementLoad& load_;
  /// By group.
  std::vector<std::array<ServerId, 2>> homes_;
  /// By pair of servers.
  std::vector<Overlap> overlaps_;
  /// By server; empty until it is needed.
  std::vector<std::vector<int>> distances_;
};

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
      is_on_leaving_machine_(server_count_) {
  for (ServerId evicted = 0; evicted < server_count_; ++evicted) {
    const pb::ServerEntry& entry = map.servers(evicted);
    const bool is_leaving = is_out_voluntarily(entry) || is_departing(entry) || is_on_leave(entry);
    for (ServerId server = 0; server < server_count_ && is_leaving; ++server) {
      is_on_leaving_machine_[server] =
          is_on_leaving_machine_[server] || share_machine(map, evicted, server);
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
                      is_on_leaving_machine_[server], get_group_count(server),
                      get_pair_count(server, partner));
  };
  std::optional<ServerId> best;
  decltype(rank(partner)) best_rank;
  for (ServerId server = 0; server < server_count_; ++server) {
    if (server == partner || !is_eligible(server)) {
      continue;
    }
    if (const auto server_rank = rank(server); !best || server_rank < best_rank) {
      best = server;
      best_rank = server_rank;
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
  HomeBalancer balancer(map, load);
  for (bool has_moved = true; has_moved;) {
    has_moved = false;
    for (int server = 0; server < map.servers_size(); ++server) {
      has_moved |= is_active(map, server) && !map.servers(server).is_short_of_space() &&
                   balancer.move_home_to(server);
    }
  }
}

}  // namespace flowdisk
