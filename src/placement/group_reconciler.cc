#include "placement/group_reconciler.h"

#include <algorithm>
#include <array>

#include "base/safety_rule.h"
#include "placement/home_assignment.h"
#include "placement/leave.h"
#include "placement/machines.h"
#include "placement/merge.h"
#include "placement/partition.h"
#include "placement/unchecked_store.h"
#include "placement/unused_epoch.h"
#include "placement/voluntary_eviction.h"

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

/// Returns the overlap of the safest pair of complete members that does not include `removed`.
Overlap find_least_overlap(const pb::ClusterMap& map, const pb::Group& group, ServerId removed) {
  Overlap overlap = Overlap::kSameServer;
  const auto is_kept = [&](const pb::Member& member) {
    return member.state() == pb::Member::COMPLETE && member.server() != removed;
  };
  for (const pb::Member& first : group.members()) {
    for (const pb::Member& second : group.members()) {
      if (is_kept(first) && is_kept(second)) {
        overlap = std::min(overlap, get_overlap(map, first.server(), second.server()));
      }
    }
  }
  return overlap;
}

/// Returns true if a pair with `overlap` is on one machine, and the group's members are not.
bool loses_machine(const pb::ClusterMap& map, const pb::Group& group, Overlap overlap) {
  return overlap >= Overlap::kMachine && !is_on_one_machine(map, group);
}

/// Returns true for a draining member that a substitute replaces, because no home server will.
bool is_drained_to_substitute(const pb::ClusterMap& map, const pb::Group& group, ServerId server) {
  return map.servers(server).mode() == pb::ServerEntry::DRAINING && lacks_home_server(map, group);
}

/// Returns true for a member that leaves once two others are complete, home servers or not.
bool needs_replacement(const pb::ClusterMap& map, GroupId index, ServerId server) {
  return is_departing_from(map, index, server) ||
         is_drained_to_substitute(map, map.groups(static_cast<int>(index)), server);
}

bool has_drain_to_substitute(const pb::ClusterMap& map, const pb::Group& group) {
  return std::ranges::any_of(group.members(), [&](const pb::Member& member) {
    return is_drained_to_substitute(map, group, member.server());
  });
}

/// Removes the members that need a replacement or are not home servers, and that two complete
/// copies do not need. Requires that all members are up.
void remove_surplus_members(const pb::ClusterMap& map, GroupId index, pb::Group& group) {
  const auto is_lasting_copy = [&](const pb::Member& member) {
    return member.state() == pb::Member::COMPLETE &&
           !needs_replacement(map, index, member.server());
  };
  if (std::ranges::count_if(group.members(), is_lasting_copy) < 2) {
    return;
  }
  for (const ServerId server : list_members(group)) {
    if (needs_replacement(map, index, server) &&
        !loses_machine(map, group, find_least_overlap(map, group, server))) {
      remove_members(group, [&](const pb::Member& member) { return member.server() == server; });
    }
  }
  remove_members(group, [&](const pb::Member& member) {
    // A move within one machine may end before the copy that replaces an absent home server.
    const ServerId server = member.server();
    return !is_home_server(group, server) && member.state() != pb::Member::COMPLETE &&
           !(is_staying_member(map, group, server) &&
             loses_machine(map, group, find_least_overlap(map, group, server)));
  });
  while (count_live_copies(map, group) > std::max(2, group.home_servers_size())) {
    const ServerId surplus = std::ranges::min(list_members(group), {}, [&](ServerId server) {
      return std::pair(is_home_server(group, server), find_least_overlap(map, group, server));
    });
    remove_members(group, [&](const pb::Member& member) { return member.server() == surplus; });
  }
}

/// A server that is short of space has no room for the writes of a group that it is leaving.
void remove_leaving_partial_copies(const pb::ClusterMap& map, pb::Group& group) {
  for (const ServerId server : list_members(group)) {
    const pb::Member* member = find_member(group, server);
    const bool is_optional = !is_home_server(group, server) &&
                             has_drain_to_substitute(map, group) &&
                             count_live_copies(map, group) >= 2;
    if (map.servers(server).is_short_of_space() && !is_full_copy(*member) &&
        (is_optional || !is_staying_member(map, group, server)) &&
        member != find_successor(group)) {
      remove_member(map, group, server);
    }
  }
}

/// A member that cannot reach a full copy would neither copy the fences nor confirm a read lease.
void remove_partitioned_partial_copies(const pb::ClusterMap& map, pb::Group& group) {
  for (const ServerId server : list_members(group)) {
    const auto is_unreachable_copy = [&](const pb::Member& member) {
      return is_full_copy(member) && are_partitioned(map, member.server(), server);
    };
    if (!is_full_copy(*find_member(group, server)) &&
        std::ranges::any_of(group.members(), is_unreachable_copy)) {
      remove_member(map, group, server);
    }
  }
}

void add_home_servers(const pb::ClusterMap& map, GroupId index, pb::Group& group) {
  for (const ServerId server : group.home_servers()) {
    const bool is_excluded =
        is_departing_from(map, index, server) && has_live_full_copy(map, group);
    if (!is_excluded && !is_partitioned_from_group(map, group, server)) {
      add_backfilling_members(map, group, {server});
    }
  }
}

/// The members of a group without live data stay, whether they are up or not.
void update_members_without_full_copy(const pb::ClusterMap& map, GroupId index, pb::Group& group) {
  if (has_live_data(map, group)) {
    remove_down_members(map, group);
    add_backfilling_members(map, group, group.merge().arbiters());
    add_home_servers(map, index, group);
  } else if (is_epoch_unused(group)) {
    // A new member ends the epoch, and so extends the holdings across it.
    for (const Holding& holding : list_holdings(group)) {
      add_backfilling_members(map, group, {holding.server});
    }
  } else if (const std::optional<std::vector<ServerId>> servers = plan_merge(map, group)) {
    add_backfilling_members(map, group, *servers);
  }
}

void update_members(const pb::ClusterMap& map, GroupId index, pb::Group& group) {
  if (find_merge(group) == nullptr) {
    group.clear_merge();
  }
  if (!has_live_full_copy(map, group)) {
    if (is_enforced(SafetyRule::kKeepLastCopy)) {
      return update_members_without_full_copy(map, index, group);
    }
    for (pb::Member& member : *group.mutable_members()) {
      member.set_state(pb::Member::COMPLETE);
    }
    if (!has_live_full_copy(map, group)) {
      return;
    }
  }
  remove_members_on_leave(map, index, group);
  remove_down_members(map, group);
  if (std::ranges::count_if(group.members(), is_full_copy) == 1) {
    // No other copy is left to verify against.
    pb::Member& member = *std::ranges::find_if(*group.mutable_members(), is_full_copy);
    if (member.state() == pb::Member::UNVERIFIED) {
      member.set_state(pb::Member::COMPLETE);
      mark_unchecked_stores(map, group, std::array{member.server()});
    }
  }
  remove_surplus_members(map, index, group);
  remove_leaving_partial_copies(map, group);
  remove_partitioned_partial_copies(map, group);
  add_home_servers(map, index, group);
  add_restarted_substitute(map, group);
  remove_relieved_substitutes(map, group);
}

/// Adds a member beside one that needs a replacement, once the group's only other member is
/// complete.
void add_replacement(const pb::ClusterMap& map, GroupId index, pb::Group& group,
                     PlacementLoad& load) {
  std::vector<ServerId> others = list_members(group);
  std::erase_if(others, [&](ServerId server) { return needs_replacement(map, index, server); });
  const bool is_drain = has_drain_to_substitute(map, group);
  if (others.empty() && is_drain) {
    // The members are replaced one after the other.
    others.push_back(group.members(0).server());
  }
  if (others.size() != 1 || find_member(group, others[0])->state() != pb::Member::COMPLETE) {
    return;
  }
  const std::optional<ServerId> replacement = load.choose_partner(others[0], [&](ServerId server) {
    const pb::ServerEntry& entry = map.servers(server);
    return entry.is_up() && entry.mode() == pb::ServerEntry::ACTIVE && !is_departing(entry) &&
           !(is_drain && entry.is_short_of_space()) &&
           !is_partitioned_from_group(map, group, server);
  });
  if (replacement && !loses_machine(map, group, get_overlap(map, others[0], *replacement))) {
    load.add_group(list_members(group), -1);
    add_backfilling_members(map, group, {*replacement});
    load.add_group(list_members(group));
  }
}

/// Returns true while a server may still offer writes that the complete members lack. Any server
/// that is down may return as a member, and a member offers its writes before it is complete.
/// A copy from before an accepted loss offers nothing, but may join a merge at any later time.
bool may_restore_writes(const pb::ClusterMap& map, const pb::Group& group) {
  return group.has_accepted_loss() || count_live_copies(map, group) < group.members_size() ||
         has_down_server(map) || !group.uncompared_servers().empty();
}

void add_substitutes(pb::ClusterMap& map) {
  PlacementLoad load = count_members(map);
  for (int index = 0; index < map.groups_size(); ++index) {
    pb::Group& group = *map.mutable_groups(index);
    if (!has_live_full_copy(map, group)) {
      continue;
    }
    if (group.members_size() > 1) {
      add_replacement(map, index, group, load);
      continue;
    }
    const ServerId survivor = group.members(0).server();
    const auto is_usable = [&](ServerId server) {
      return map.servers(server).is_up() && !are_partitioned(map, survivor, server);
    };
    std::optional<ServerId> substitute = load.choose_partner(survivor, [&](ServerId server) {
      return is_usable(server) && map.servers(server).mode() == pb::ServerEntry::ACTIVE &&
             !is_departing(map.servers(server));
    });
    if (!substitute) {
      // A draining or departing server is better than no second copy.
      substitute = load.choose_partner(survivor, is_usable);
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
  for (int index = 0; index < next.groups_size(); ++index) {
    // A promoted member may leave the group in the same map.
    update_uncompared_servers(next, *next.mutable_groups(index));
    update_members(next, index, *next.mutable_groups(index));
  }
  add_substitutes(next);
  for (int index = 0; index < next.groups_size(); ++index) {
    pb::Group& group = *next.mutable_groups(index);
    const pb::Group& previous_group = previous.groups(index);
    if (list_members(group) != list_members(previous_group)) {
      group.set_epoch(next.epoch());
    }
    if (!is_epoch_unused(group)) {
      if (is_epoch_unused(previous_group) && group.unused_epoch() != 0) {
        extend_holdings(group, group.unused_epoch());
      }
      group.clear_unused_epoch();
    }
    drop_redundant_holdings(group);
    if (group.has_absent_server() && !can_continue_leave(next, group)) {
      group.clear_absent_server();
    }
    update_uncompared_servers(next, group);
    group.set_needs_tombstones(group.needs_tombstones() && may_restore_writes(next, group));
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
