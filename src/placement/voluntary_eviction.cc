#include "placement/voluntary_eviction.h"

#include <absl/functional/function_ref.h>

#include <algorithm>

#include "placement/machines.h"
#include "placement/map_transitions.h"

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
  std::vector<ServerSpace> others;
  for (ServerId other = 0; other < spaces.size(); ++other) {
    const pb::ServerEntry& entry = map.servers(other);
    if (other != server && entry.is_up() && entry.mode() == pb::ServerEntry::ACTIVE) {
      others.push_back(spaces[other]);
    }
  }
  return others.size() >= 2 && std::ranges::all_of(others, [&](const ServerSpace& space) {
           return space.needed_bytes + spaces[server].needed_bytes / others.size() <
                  kMaxUsedShare * space.capacity_bytes;
         });
}

size_t count_groups_on_one_machine(const pb::ClusterMap& map) {
  return std::ranges::count_if(map.groups(), [&](const pb::Group& group) {
    return std::ranges::all_of(group.members(), [&](const pb::Member& member) {
      return share_machine(map, member.server(), group.members(0).server());
    });
  });
}

}  // namespace

bool can_evict_voluntarily(const pb::ClusterMap& map, ServerId server,
                           std::span<const ServerSpace> spaces) {
  const bool has_one_machine = list_machines(map).size() == 1;
  const auto is_on_machine = [&](ServerId other) {
    return has_one_machine ? other == server : share_machine(map, server, other);
  };
  for (ServerId other = 0; std::cmp_less(other, map.servers_size()); ++other) {
    if (is_out_voluntarily(map.servers(other)) && !is_on_machine(other)) {
      return false;
    }
  }
  const Eviction eviction{server};
  return std::ranges::all_of(map.groups(),
                             [&](const pb::Group& group) {
                               return can_spare(map, group, server, is_on_machine);
                             }) &&
         has_room(map, server, spaces) &&
         count_groups_on_one_machine(evict_servers(map, {&eviction, 1})) <=
             count_groups_on_one_machine(map);
}

}  // namespace flowdisk
