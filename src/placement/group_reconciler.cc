#include "placement/group_reconciler.h"

#include <algorithm>

#include "base/safety_rule.h"
#include "placement/home_assignment.h"
#include "placement/merge.h"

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

PlacementLoad count_members(const pb::ClusterMap& map) {
  PlacementLoad load(map);
  for (const pb::Group& group : map.groups()) {
    load.add_group(list_members(group));
  }
  return load;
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
  for (const ServerId server : list_members(group)) {
    const pb::Member* member = find_member(group, server);
    if (map.servers(server).is_short_of_space() && !is_full_copy(*member) &&
        !is_staying_member(map, group, server) && member != find_successor(group)) {
      remove_member(map, group, server);
    }
  }
}

/// The members of a group without live data stay, whether they are up or not.
void update_members_without_full_copy(const pb::ClusterMap& map, pb::Group& group) {
  if (has_live_data(map, group)) {
    remove_down_members(map, group);
    add_backfilling_members(map, group, group.merge().arbiters());
    add_backfilling_members(map, group, group.home_servers());
  } else if (const std::optional<std::vector<ServerId>> servers = plan_merge(map, group)) {
    add_backfilling_members(map, group, *servers);
  } else if (find_successor(group) != nullptr &&
             !supports_merges(map.servers(group.former_member().server()))) {
    // A former member of an older release copies from its successor while the group waits.
    add_backfilling_members(map, group, {group.former_member().server()});
  }
}

void update_members(const pb::ClusterMap& map, pb::Group& group) {
  if (find_merge(group) == nullptr) {
    group.clear_merge();
  }
  if (!has_live_full_copy(map, group)) {
    if (is_enforced(SafetyRule::kKeepLastCopy)) {
      return update_members_without_full_copy(map, group);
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
  add_backfilling_members(map, group, group.home_servers());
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
      add_backfilling_members(map, group, {*substitute});
      load.add_group({survivor}, -1);
      load.add_group({survivor, *substitute});
    }
  }
}

}  // namespace

void reconcile_groups(const pb::ClusterMap& previous, pb::ClusterMap& next) {
  for (pb::Group& group : *next.mutable_groups()) {
    drop_unreliable_holdings(next, group);
    update_members(next, group);
  }
  add_substitutes(next);
  for (int index = 0; index < next.groups_size(); ++index) {
    pb::Group& group = *next.mutable_groups(index);
    const pb::Group& previous_group = previous.groups(index);
    drop_unreliable_holdings(next, group);
    drop_redundant_holdings(group);
    if (list_members(group) != list_members(previous_group)) {
      group.set_epoch(next.epoch());
    }
    if (group.SerializeAsString() != previous_group.SerializeAsString()) {
      group.set_revision(next.epoch());
      group.set_holdings_revision(group.holdings().empty() ? 0 : next.epoch());
    }
  }
  // Holdings have no bound, and only add ways to serve a group.
  if (next.ByteSizeLong() > kMaxMapBytes) {
    for (pb::Group& group : *next.mutable_groups()) {
      group.clear_holdings();
      group.set_revision(next.epoch());
    }
  }
}

}  // namespace flowdisk
