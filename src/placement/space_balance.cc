#include "placement/space_balance.h"

#include <algorithm>

#include "placement/group_reconciler.h"
#include "placement/home_assignment.h"
#include "placement/machines.h"
#include "placement/map_transitions.h"
#include "placement/merge.h"
#include "placement/partition.h"
#include "placement/voluntary_eviction.h"

namespace flowdisk {
namespace {

constexpr double kMaxShare = 0.8;
/// A move must leave the receiver's share this far below the donor's, so that none is reversed.
constexpr double kMinShareDifference = 0.03;
/// Far enough below `kMaxShare` that the returning groups do not leave again.
constexpr double kAmpleShare = 0.6;
/// Of the capacity. The data limit leaves the mean at 95% after a rebuild.
constexpr double kMaxSubstituteShare = 0.99;
constexpr double kMaxNewSubstituteShare = 0.98;
/// Of the capacity. These leave room for new data below the 90% at which deleted disks are purged.
constexpr double kPreferredSubstituteShare = 0.85;
constexpr double kPreferredNewSubstituteShare = kPreferredSubstituteShare - kMinShareDifference;

double get_share(const ServerSpace& space, double extra_bytes = 0) {
  return (space.needed_bytes + extra_bytes) / (space.usable_share * space.capacity_bytes);
}

double compute_mean_needed_bytes(const std::vector<ServerSpace>& spaces) {
  double total_bytes = 0;
  int server_count = 0;
  for (const ServerSpace& space : spaces) {
    total_bytes += space.needed_bytes;
    server_count += space.capacity_bytes > 0 ? 1 : 0;
  }
  return total_bytes / server_count;
}

/// Returns `spaces` without the estimated copies that each server holds as a substitute.
std::vector<ServerSpace> estimate_home_spaces(const pb::ClusterMap& map,
                                              std::vector<ServerSpace> spaces) {
  std::vector<int> home_counts(spaces.size());
  std::vector<int> substitute_counts(spaces.size());
  for (const pb::Group& group : map.groups()) {
    for (const ServerId server : group.home_servers()) {
      ++home_counts[server];
    }
    for (const pb::Member& member : group.members()) {
      if (!is_home_server(group, member.server()) &&
          is_staying_member(map, group, member.server())) {
        ++substitute_counts[member.server()];
      }
    }
  }
  for (ServerId server = 0; server < spaces.size(); ++server) {
    if (substitute_counts[server] > 0) {
      spaces[server].needed_bytes *= static_cast<double>(home_counts[server]) /
                                     (home_counts[server] + substitute_counts[server]);
    }
  }
  return spaces;
}

std::optional<ServerId> choose_receiver(const pb::ClusterMap& map, GroupId group, ServerId donor,
                                        const std::vector<ServerSpace>& spaces, double bytes,
                                        absl::FunctionRef<bool(ServerId)> is_eligible) {
  const auto holds_group = [&](ServerId server) {
    const pb::Member* member = find_member(map.groups(group), server);
    return member != nullptr && is_full_copy(*member);
  };
  std::optional<ServerId> best;
  double best_share = std::min(1.0, get_share(spaces[donor]) - kMinShareDifference);
  for (ServerId server = 0; server < spaces.size(); ++server) {
    const pb::ServerEntry& entry = map.servers(server);
    if (entry.is_up() && entry.mode() == pb::ServerEntry::ACTIVE &&
        spaces[server].capacity_bytes > 0 && get_share(spaces[server], bytes) < best_share &&
        (spaces[server].used_bytes + bytes < spaces[server].capacity_bytes ||
         holds_group(server)) &&
        is_eligible(server) && can_move_home(map, group, donor, server)) {
      best = server;
      best_share = get_share(spaces[server], bytes);
    }
  }
  return best;
}

/// Starts `next` if it has no value yet, and returns it.
pb::ClusterMap& start_change(const pb::ClusterMap& map, std::optional<pb::ClusterMap>& next,
                             ServerId donor) {
  if (!next) {
    next = advance_epoch(map);
    next->mutable_servers(donor)->set_is_short_of_space(true);
  }
  return *next;
}

bool has_partial_home_copy(const pb::ClusterMap& map, ServerId server) {
  return std::ranges::any_of(map.groups(), [&](const pb::Group& group) {
    const pb::Member* member = find_member(group, server);
    return member != nullptr && !is_full_copy(*member) && is_home_server(group, server);
  });
}

/// An overwrite takes new space on a partial copy, so it would wait for a full server. The holder
/// may be draining: its drain then continues with the next `rebalance_homes`.
std::optional<pb::ClusterMap> return_partial_copies(const pb::ClusterMap& map, const OwnSpace& own,
                                                    std::vector<ServerSpace> spaces) {
  const ServerId server = own.server;
  std::optional<pb::ClusterMap> next;
  for (int index = 0; index < map.groups_size(); ++index) {
    const pb::Group& group = map.groups(index);
    const pb::Member* own_member = find_member(group, server);
    const auto holder = std::ranges::find_if(group.members(), [&](const pb::Member& member) {
      return is_full_copy(member) && !is_home_server(group, member.server()) &&
             map.servers(member.server()).is_up();
    });
    if (own_member == nullptr || is_full_copy(*own_member)) {
      continue;
    }
    if (!is_home_server(group, server) || holder == group.members().end()) {
      continue;
    }
    const double bytes = own.group_bytes[index];
    ServerSpace& holder_space = spaces[holder->server()];
    const double max_share =
        std::max(1.0, spaces[server].needed_bytes / spaces[server].capacity_bytes);
    // The holder may need the space of this copy to finish its own groups.
    if (holder_space.needed_bytes + bytes <= max_share * holder_space.capacity_bytes ||
        !has_partial_home_copy(map, holder->server())) {
      move_home(start_change(map, next, server), index, server, holder->server());
      holder_space.needed_bytes += bytes;
      spaces[server].needed_bytes -= bytes;
    }
  }
  return next;
}

std::optional<pb::ClusterMap> move_groups_away(const pb::ClusterMap& map, const OwnSpace& own,
                                               std::vector<ServerSpace> spaces) {
  std::optional<pb::ClusterMap> next;
  std::vector<ServerSpace> home_spaces = estimate_home_spaces(map, spaces);
  for (GroupId group = 0; group < own.group_bytes.size() &&
                          get_share(spaces[own.server]) > kMaxShare * own.limit_share;
       ++group) {
    const double bytes = own.group_bytes[group];
    // Only home groups count towards the limit, so making room for substitutes must not reach it.
    const auto is_eligible = [&](ServerId server) {
      return get_share(home_spaces[server], bytes) <=
             std::max(kMaxShare * own.limit_share, get_share(home_spaces[own.server]));
    };
    if (const auto receiver = choose_receiver(map, group, own.server, spaces, bytes, is_eligible);
        receiver && bytes > 0) {
      move_home(start_change(map, next, own.server), group, own.server, *receiver);
      spaces[own.server].needed_bytes -= bytes;
      spaces[*receiver].needed_bytes += bytes;
      spaces[*receiver].used_bytes += bytes;
      home_spaces[own.server].needed_bytes -= bytes;
      home_spaces[*receiver].needed_bytes += bytes;
    }
  }
  return next;
}

/// Returns a partner for `holder` that stays under `max_share` of its capacity with `bytes` more.
std::optional<ServerId> choose_substitute(const pb::ClusterMap& map, ServerId holder,
                                          const std::vector<ServerSpace>& spaces, double bytes,
                                          Overlap max_overlap, double max_share) {
  std::optional<ServerId> best;
  std::pair best_rank(max_overlap, max_share);
  for (ServerId server = 0; server < spaces.size(); ++server) {
    const pb::ServerEntry& entry = map.servers(server);
    const ServerSpace& space = spaces[server];
    if (!entry.is_up() || entry.mode() != pb::ServerEntry::ACTIVE || is_departing(entry) ||
        space.capacity_bytes == 0 || are_partitioned(map, holder, server)) {
      continue;
    }
    const double share =
        (std::max<double>(space.needed_bytes, space.used_bytes) + bytes) / space.capacity_bytes;
    if (const std::pair rank(get_overlap(map, holder, server), share);
        share < max_share && rank < best_rank) {
      best = server;
      best_rank = rank;
    }
  }
  return best;
}

/// Indexed by server: its failure domain has both members of some group.
std::vector<bool> find_servers_in_shared_domains(const pb::ClusterMap& map) {
  std::vector<bool> is_shared(map.servers_size());
  for (const pb::Group& group : map.groups()) {
    if (group.members_size() != 2) {
      continue;
    }
    const ServerId first = group.members(0).server();
    if (!is_shared[first] &&
        get_overlap(map, first, group.members(1).server()) >= Overlap::kDomain) {
      for (ServerId server = 0; server < is_shared.size(); ++server) {
        is_shared[server] =
            is_shared[server] || get_overlap(map, first, server) >= Overlap::kDomain;
      }
    }
  }
  return is_shared;
}

/// An eviction chooses the substitutes without knowing their free space.
std::optional<pb::ClusterMap> move_substitute_copies(const pb::ClusterMap& map, const OwnSpace& own,
                                                     std::vector<ServerSpace> spaces) {
  std::optional<pb::ClusterMap> next;
  ServerSpace& own_space = spaces[own.server];
  // `may_share_domain` is indexed by the other copy's server. No move costs the second machine.
  const auto move_copies = [&](double max_own_share, double max_receiver_share,
                               const std::vector<bool>& may_share_domain) {
    // A server copies its groups in ascending order.
    for (int index = map.groups_size() - 1;
         index >= 0 && own_space.needed_bytes > max_own_share * own_space.capacity_bytes; --index) {
      const pb::Group& group = (next ? *next : map).groups(index);
      const double bytes = own.group_bytes[index];
      const pb::Member* own_member = find_member(group, own.server);
      if (own_member == nullptr || is_full_copy(*own_member) || is_home_server(group, own.server) ||
          bytes == 0 || group.members_size() != 2 || !has_live_full_copy(map, group)) {
        continue;
      }
      const ServerId holder = std::ranges::find_if(group.members(), is_full_copy)->server();
      const Overlap overlap = get_overlap(map, holder, own.server);
      const Overlap max_overlap =
          may_share_domain[holder] ? std::max(Overlap::kDomain, overlap) : overlap;
      if (const auto receiver =
              choose_substitute(map, holder, spaces, bytes, max_overlap, max_receiver_share)) {
        if (!next) {
          next = advance_epoch(map);
        }
        remove_member(*next, *next->mutable_groups(index), own.server);
        add_backfilling_members(*next, *next->mutable_groups(index), {*receiver});
        own_space.needed_bytes -= bytes;
        spaces[*receiver].needed_bytes += bytes;
        spaces[*receiver].used_bytes += bytes;
      }
    }
  };
  // A copy that does not fit protects nothing.
  move_copies(kMaxSubstituteShare, kMaxNewSubstituteShare, std::vector<bool>(spaces.size(), true));
  // Free space is no reason to make the pool depend on a further failure domain.
  if (own_space.needed_bytes > kPreferredSubstituteShare * own_space.capacity_bytes) {
    move_copies(kPreferredSubstituteShare, kPreferredNewSubstituteShare,
                find_servers_in_shared_domains(next ? *next : map));
  }
  return next;
}

}  // namespace

std::optional<pb::ClusterMap> balance_space(const pb::ClusterMap& map, const OwnSpace& own,
                                            std::vector<ServerSpace> spaces) {
  std::optional<pb::ClusterMap> next =
      own.is_full ? return_partial_copies(map, own, spaces) : std::nullopt;
  ServerSpace even_space = spaces[own.server];
  even_space.needed_bytes = compute_mean_needed_bytes(spaces);
  if (!own.is_full && map.servers(own.server).is_short_of_space() &&
      get_share(even_space) < kAmpleShare * own.limit_share) {
    next = advance_epoch(map);
    next->mutable_servers(own.server)->clear_is_short_of_space();
    rebalance_homes(*next);
  } else if (!next) {
    next = move_groups_away(map, own, spaces);
  }
  if (!next) {
    next = move_substitute_copies(map, own, std::move(spaces));
  }
  if (next) {
    reconcile_groups(map, *next);
  }
  return next;
}

}  // namespace flowdisk
