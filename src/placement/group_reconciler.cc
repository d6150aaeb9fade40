#include "placement/group_reconciler.h"

#include <algorithm>

#include "base/safety_rule.h"
#include "placement/cluster_map.h"
#include "placement/home_assignment.h"

namespace flowdisk {
namespace {

std::vector<ServerId> list_members(const pb::Group& group) {
  std::vector<ServerId> servers;
  for (const pb::Member& member : group.members()) {
    servers.push_back(member.server());
  }
  return servers;
}

/// Calls `should_remove` once for each member, in order.
void remove_members(pb::Group& group, absl::FunctionRef<bool(const pb::Member&)> should_remove) {
  auto& members = *group.mutable_members();
  for (auto member = members.begin(); member != members.end();) {
    member = should_remove(*member) ? members.erase(member) : member + 1;
  }
}

/// Does nothing if `server` is down or a member. `map` has the next epoch.
void add_backfilling_member(const pb::ClusterMap& map, pb::Group& group, ServerId server) {
  if (map.servers(server).is_up() && find_member(group, server) == nullptr) {
    pb::Member& member = *group.add_members();
    member.set_server(server);
    member.set_state(pb::Member::BACKFILLING);
    member.set_join_epoch(map.epoch());
  }
}

/// A member with a full copy becomes the group's former member.
void remove_member(const pb::ClusterMap& map, pb::Group& group, ServerId server) {
  if (is_full_copy(*find_member(group, server))) {
    group.mutable_former_member()->set_server(server);
    group.mutable_former_member()->set_until_epoch(map.epoch());
  }
  remove_members(group, [&](const pb::Member& member) { return member.server() == server; });
}

PlacementLoad count_members(const pb::ClusterMap& map) {
  PlacementLoad load(map);
  for (const pb::Group& group : map.groups()) {
    load.add_group(list_members(group));
  }
  return load;
}

void remove_down_members(const pb::ClusterMap& map, pb::Group& group) {
  for (const ServerId server : list_members(group)) {
    if (!map.servers(server).is_up()) {
      remove_member(map, group, server);
    }
  }
}

/// Removes the members that are not home servers and that two complete copies do not need.
void remove_surplus_members(const pb::ClusterMap& map, pb::Group& group) {
  int copy_count = count_live_copies(map, group);
  if (copy_count < 2) {
    return;
  }
  remove_members(group, [&](const pb::Member& member) {
    if (is_home_server(group, member.server())) {
      return false;
    }
    if (member.state() != pb::Member::COMPLETE) {
      return true;
    }
    const bool is_surplus = copy_count > 2;
    copy_count -= is_surplus ? 1 : 0;
    return is_surplus;
  });
}

/// A server that is short of space has no room for the writes of a group that it is leaving.
void remove_leaving_partial_copies(const pb::ClusterMap& map, pb::Group& group) {
  remove_members(group, [&](const pb::Member& member) {
    return map.servers(member.server()).is_short_of_space() && !is_full_copy(member) &&
           !is_staying_member(map, group, member.server()) && &member != find_successor(group);
  });
}

void update_members(const pb::ClusterMap& map, pb::Group& group) {
  if (!has_live_full_copy(map, group)) {
    if (is_enforced(SafetyRule::kKeepLastCopy)) {
      // The group waits for a full copy, or for the former member and its successor to merge.
      if (find_successor(group) != nullptr) {
        add_backfilling_member(map, group, group.former_member().server());
      }
      return;
    }
    for (pb::Member& member : *group.mutable_members()) {
      member.set_state(pb::Member::COMPLETE);
    }
    if (!has_live_full_copy(map, group)) {
      return;
    }
  }
  remove_down_members(map, group);
  if (std::ranges::count_if(group.members(), is_full_copy) == 1) {
    // No other copy is left to verify against.
    std::ranges::find_if(*group.mutable_members(), is_full_copy)->set_state(pb::Member::COMPLETE);
  }
  remove_surplus_members(map, group);
  remove_leaving_partial_copies(map, group);
  for (const ServerId home : group.home_servers()) {
    add_backfilling_member(map, group, home);
  }
}

void add_substitutes(pb::ClusterMap& map) {
  PlacementLoad load = count_members(map);
  for (pb::Group& group : *map.mutable_groups()) {
    if (group.members_size() > 1 || !has_live_full_copy(map, group)) {
      continue;
    }
    const ServerId survivor = group.members(0).server();
    std::optional<ServerId> substitute = load.choose_partner(survivor, [&](ServerId server) {
      return map.servers(server).is_up() && map.servers(server).mode() == pb::ServerEntry::ACTIVE;
    });
    if (!substitute) {
      // A draining server is better than no second copy.
      substitute = load.choose_partner(
          survivor, [&](ServerId server) { return map.servers(server).is_up(); });
    }
    if (substitute) {
      add_backfilling_member(map, group, *substitute);
      load.add_group({survivor}, -1);
      load.add_group({survivor, *substitute});
    }
  }
}

}  // namespace

void reconcile_groups(const pb::ClusterMap& previous, pb::ClusterMap& next) {
  for (pb::Group& group : *next.mutable_groups()) {
    update_members(next, group);
  }
  add_substitutes(next);
  for (int index = 0; index < next.groups_size(); ++index) {
    pb::Group& group = *next.mutable_groups(index);
    const pb::Group& previous_group = previous.groups(index);
    if (std::ranges::count_if(group.members(), is_full_copy) >= 2) {
      group.clear_former_member();
    }
    if (list_members(group) != list_members(previous_group)) {
      group.set_epoch(next.epoch());
    }
    if (group.SerializeAsString() != previous_group.SerializeAsString()) {
      group.set_revision(next.epoch());
    }
  }
}

}  // namespace flowdisk
