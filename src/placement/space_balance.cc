#include "placement/space_balance.h"

#include <algorithm>

#include "placement/group_reconciler.h"
#include "placement/home_assignment.h"
#include "placement/map_transitions.h"

namespace flowdisk {
namespace {

constexpr double kMaxShare = 0.8;
/// A move must leave the receiver's share this far below the donor's, so that none is reversed.
constexpr double kMinShareDifference = 0.03;
/// Far enough below `kMaxShare` that the returning groups do not leave again.
constexpr double kAmpleShare = 0.6;

double get_share(const ServerSpace& space, double extra_bytes = 0) {
  return (space.needed_bytes + extra_bytes) / space.capacity_bytes;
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

std::optional<ServerId> choose_receiver(const pb::ClusterMap& map, GroupId group, ServerId donor,
                                        const std::vector<ServerSpace>& spaces, double bytes) {
  std::optional<ServerId> best;
  double best_share = get_share(spaces[donor]) - kMinShareDifference;
  for (ServerId server = 0; server < spaces.size(); ++server) {
    const pb::ServerEntry& entry = map.servers(server);
    if (entry.is_up() && entry.mode() == pb::ServerEntry::ACTIVE &&
        spaces[server].capacity_bytes > 0 && get_share(spaces[server], bytes) < best_share &&
        can_move_home(map, group, donor, server)) {
      best = server;
      best_share = get_share(spaces[server], bytes);
    }
  }
  return best;
}

std::optional<pb::ClusterMap> move_groups_away(const pb::ClusterMap& map, ServerId server,
                                               std::vector<ServerSpace> spaces,
                                               const std::vector<double>& group_bytes) {
  std::optional<pb::ClusterMap> next;
  for (GroupId group = 0; group < group_bytes.size() && get_share(spaces[server]) > kMaxShare;
       ++group) {
    const double bytes = group_bytes[group];
    if (const auto receiver = choose_receiver(map, group, server, spaces, bytes);
        receiver && bytes > 0) {
      if (!next) {
        next = advance_epoch(map);
        next->mutable_servers(server)->set_is_short_of_space(true);
      }
      move_home(*next, group, server, *receiver);
      spaces[server].needed_bytes -= bytes;
      spaces[*receiver].needed_bytes += bytes;
    }
  }
  return next;
}

}  // namespace

std::optional<pb::ClusterMap> balance_space(const pb::ClusterMap& map, ServerId server,
                                            std::vector<ServerSpace> spaces,
                                            const std::vector<double>& group_bytes) {
  std::optional<pb::ClusterMap> next;
  if (map.servers(server).is_short_of_space() &&
      compute_mean_needed_bytes(spaces) < kAmpleShare * spaces[server].capacity_bytes) {
    next = advance_epoch(map);
    next->mutable_servers(server)->clear_is_short_of_space();
    rebalance_homes(*next);
  } else {
    next = move_groups_away(map, server, std::move(spaces), group_bytes);
  }
  if (next) {
    reconcile_groups(map, *next);
  }
  return next;
}

}  // namespace flowdisk
