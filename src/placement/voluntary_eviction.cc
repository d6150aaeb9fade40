#include "placement/voluntary_eviction.h"

#include <absl/functional/function_ref.h>

#include <algorithm>

#include "placement/machines.h"
#include "placement/membership_change.h"
#include "placement/partition.h"
#include "placement/pool_version.h"
#include "placement/server_stop.h"

namespace flowdisk {
namespace {

/// The data limit keeps a pool within this share after the loss of a machine.
constexpr double kMaxUsedShare = 0.95;

/// Returns true if `group` loses no redundancy that another machine's failure has reduced.
bool can_spare(const pb::ClusterMap& map, const pb::Group& group, ServerId server,
               absl::FunctionRef<bool(ServerId)> is_on_machine) {
  const int copy_count = count_live_copies(map, group);
  if (copy_count != 1) {
    return copy_count > 1;
  }
  // Otherwise a server that has returned too early, and cannot catch up, would stay for good.
  const pb::Member* member = find_member(group, server);
  return std::ranges::any_of(group.home_servers(), is_on_machine) &&
         (!group.has_former_member() || is_on_machine(group.former_member().server())) &&
         (member == nullptr || (!is_full_copy(*member) && member != find_successor(group))) &&
         std::ranges::none_of(group.members(), [&](const pb::Member& other) {
           return is_full_copy(other) && is_on_machine(other.server());
         });
}

bool has_room(const pb::ClusterMap& map, ServerId server, std::span<const ServerSpace> spaces) {
  const bool has_departed = is_departing(map.servers(server));
  std::vector<ServerSpace> others;
  // `needed_bytes` already includes the groups of a departing server, but no deferred copy.
  double added_bytes = 0;
  for (ServerId other = 0; other < spaces.size(); ++other) {
    const pb::ServerEntry& entry = map.servers(other);
    if (is_on_leave(entry) || (other == server && !has_departed)) {
      // A server that is down reports nothing.
      added_bytes += spaces[entry.is_up() ? other : server].needed_bytes;
    } else if (other != server && entry.is_up() && entry.mode() == pb::ServerEntry::ACTIVE &&
               !are_partitioned(map, server, other)) {
      others.push_back(spaces[other]);
    }
  }
  return others.size() >= 2 && std::ranges::all_of(others, [&](const ServerSpace& space) {
           return space.needed_bytes + added_bytes / others.size() <
                  (has_departed ? 1 : kMaxUsedShare) * space.capacity_bytes;
         });
}

/// In a pool on one machine, each server counts as a machine.
auto make_machine_predicate(const pb::ClusterMap& map, ServerId server) {
  return [&map, server, has_one_machine = list_machines(map).size() == 1](ServerId other) {
    return has_one_machine ? other == server : share_machine(map, server, other);
  };
}

bool can_replace(const pb::ClusterMap& map, ServerId server, std::span<const ServerSpace> spaces) {
  const auto is_on_machine = make_machine_predicate(map, server);
  for (ServerId other = 0; std::cmp_less(other, map.servers_size()); ++other) {
    const pb::ServerEntry& entry = map.servers(other);
    if ((is_out_voluntarily(entry) || is_departing(entry)) && !is_on_machine(other)) {
      return false;
    }
  }
  return has_room(map, server, spaces);
}

bool keeps_machines_separate(const pb::ClusterMap& map, ServerId server) {
  const Eviction eviction{server};
  return count_groups_on_one_machine(evict_servers(map, {&eviction, 1})) <=
         count_groups_on_one_machine(map);
}

/// Unlike `keeps_machines_separate`, this does not depend on the copies that a rebuild has yet to
/// complete.
bool has_two_other_machines(const pb::ClusterMap& map, ServerId server) {
  const auto has_substitute = [&](const std::vector<ServerId>& machine) {
    return std::ranges::any_of(machine, [&](ServerId other) {
      const pb::ServerEntry& entry = map.servers(other);
      return other != server && entry.is_up() && !is_departing(entry) &&
             entry.mode() == pb::ServerEntry::ACTIVE && !are_partitioned(map, server, other);
    });
  };
  const auto machines = list_machines(map);
  return machines.size() == 1 || std::ranges::count_if(machines, has_substitute) >= 2;
}

}  // namespace

bool can_evict_voluntarily(const pb::ClusterMap& map, ServerId server,
                           std::span<const ServerSpace> spaces) {
  const auto is_on_machine = make_machine_predicate(map, server);
  return can_replace(map, server, spaces) &&
         std::ranges::all_of(map.groups(),
                             [&](const pb::Group& group) {
                               return can_spare(map, group, server, is_on_machine);
                             }) &&
         check_stop(map, {&server, 1}) && keeps_machines_separate(map, server);
}

bool can_depart(const pb::ClusterMap& map, ServerId server, std::span<const ServerSpace> spaces) {
  return can_replace(map, server, spaces) && has_two_other_machines(map, server);
}

uint32_t count_required_quarters(const pb::ClusterMap& map, ServerId server,
                                 std::span<const ServerSpace> spaces, double reserved_load) {
  if (!is_upgrade_finalized(map) || !has_room(map, server, spaces) ||
      !has_two_other_machines(map, server)) {
    return kAllQuarters;
  }
  uint32_t quarters = 0;
  while (quarters < kAllQuarters &&
         !is_within_slow_leave_limit(map, server, quarters, reserved_load)) {
    ++quarters;
  }
  return quarters;
}

}  // namespace flowdisk
