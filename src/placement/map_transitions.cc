#include "placement/map_transitions.h"

#include <algorithm>

#include "placement/group_reconciler.h"
#include "placement/home_assignment.h"
#include "placement/merge.h"
#include "placement/unchecked_store.h"

namespace flowdisk {
namespace {

Result<ServerId> resolve_server(const pb::ClusterMap& map, std::string_view name) {
  if (const std::optional<ServerId> server = find_server(map, name)) {
    return *server;
  }
  return make_error(ErrorCode::kNotFound, "server '{}' does not exist", name);
}

/// Returns the servers whose union is the best that is left of a group, the base first.
std::vector<ServerId> list_remaining_copies(const pb::Group& group) {
  std::vector<Holding> holdings = list_holdings(group);
  std::ranges::sort(holdings, {}, &Holding::from_epoch);
  std::vector<ServerId> servers;
  for (const Holding& holding : holdings) {
    if (std::ranges::count(servers, holding.server) == 0) {
      servers.push_back(holding.server);
    }
  }
  return servers;
}

/// Continues a group without the abandoned server `name`, which its reads needed.
Result<> replace_last_copy(const pb::ClusterMap& map, pb::Group& group, std::string_view name,
                           bool accepts_data_loss) {
  const std::optional<std::vector<ServerId>> cover = find_cover(list_holdings(group));
  const std::vector<ServerId> servers = cover.value_or(list_remaining_copies(group));
  if (!cover && !accepts_data_loss) {
    return make_error(ErrorCode::kConflict,
                      "server '{}' may hold the only copy of acknowledged writes; abandoning it "
                      "requires accept_data_loss",
                      name);
  }
  // Without any copy, the group starts empty.
  const ServerId home = group.home_servers(map.servers(group.home_servers(0)).is_up() ? 0 : 1);
  const std::vector<ServerId> members = servers.empty() ? std::vector{home} : servers;
  // A merge waits for a server that is down, until that returns or is abandoned too.
  for (const ServerId server : members) {
    if (!map.servers(server).is_up() && !accepts_data_loss) {
      return make_error(ErrorCode::kConflict,
                        "server '{}' is down and may hold data of server '{}'; start it, or "
                        "abandon both with accept_data_loss",
                        map.servers(server).name(), name);
    }
  }
  start_merge(map, group, members, {});
  if (servers.empty()) {
    group.mutable_members(0)->set_state(pb::Member::COMPLETE);
  }
  if (!cover) {
    group.clear_uncompared_servers();
    group.set_has_accepted_loss(true);
    group.set_accepted_loss_epoch(map.epoch());
  }
  return {};
}

void mark_removed(pb::ClusterMap& map, ServerId server) {
  if (std::ranges::any_of(map.groups(),
                          [&](const pb::Group& group) { return is_uncompared(group, server); })) {
    record_lost_copy(map, server);
  }
  pb::ServerEntry& entry = *map.mutable_servers(static_cast<int>(server));
  entry.set_mode(pb::ServerEntry::REMOVED);
  entry.set_is_up(false);
  entry.set_down_reason("removed");
  entry.clear_leave_timeout_ms();
}

}  // namespace

pb::ClusterMap advance_epoch(const pb::ClusterMap& map) {
  pb::ClusterMap next = map;
  next.set_epoch(map.epoch() + 1);
  return next;
}

Result<pb::ClusterMap> add_server(const pb::ClusterMap& map, const ServerDescription& server) {
  pb::ClusterMap next = advance_epoch(map);
  if (const Result<> appended = append_server(next, server); !appended) {
    return std::unexpected(appended.error());
  }
  FLOWDISK_RETURN_IF_ERROR(check_map_headroom(next));
  next.mutable_servers()->rbegin()->set_down_reason("has not started yet");
  next.mutable_servers()->rbegin()->set_minimum_saved_epoch(next.epoch());
  rebalance_homes(next);
  reconcile_groups(map, next);
  return next;
}

Result<pb::ClusterMap> update_server(const pb::ClusterMap& map, const ServerDescription& server) {
  const Result<ServerId> id = resolve_server(map, server.name);
  FLOWDISK_RETURN_IF_ERROR(id);
  pb::ClusterMap next = advance_epoch(map);
  pb::ServerEntry& entry = *next.mutable_servers(*id);
  entry.mutable_addresses()->Assign(server.addresses.begin(), server.addresses.end());
  entry.set_failure_domain(server.failure_domain);
  if (entry.ByteSizeLong() > map.servers(*id).ByteSizeLong()) {
    FLOWDISK_RETURN_IF_ERROR(check_map_headroom(next));
  }
  FLOWDISK_RETURN_IF_ERROR(validate_cluster_map(next));
  rebalance_homes(next);
  reconcile_groups(map, next);
  return next;
}

Result<pb::ClusterMap> undrain_server(const pb::ClusterMap& map, std::string_view name) {
  const Result<ServerId> server = resolve_server(map, name);
  FLOWDISK_RETURN_IF_ERROR(server);
  pb::ClusterMap next = advance_epoch(map);
  next.mutable_servers(*server)->set_mode(pb::ServerEntry::ACTIVE);
  rebalance_homes(next);
  reconcile_groups(map, next);
  return next;
}

Result<pb::ClusterMap> drain_server(const pb::ClusterMap& map, std::string_view name) {
  const Result<ServerId> server = resolve_server(map, name);
  if (!server) {
    return std::unexpected(server.error());
  }
  pb::ClusterMap next = advance_epoch(map);
  next.mutable_servers(*server)->set_mode(pb::ServerEntry::DRAINING);
  if (std::ranges::count(next.servers(), pb::ServerEntry::ACTIVE, &pb::ServerEntry::mode) < 2) {
    return make_error(ErrorCode::kConflict,
                      "draining server '{}' would leave fewer than 2 active servers", name);
  }
  rebalance_homes(next);
  reconcile_groups(map, next);
  return next;
}

uint32_t count_dependent_groups(const pb::ClusterMap& map, ServerId server) {
  return std::ranges::count_if(map.groups(), [&](const pb::Group& group) {
    // A server that is down may never offer its writes.
    return is_holder(group, server) || is_arbiter(group, server) ||
           (is_uncompared(group, server) && map.servers(server).is_up());
  });
}

Result<pb::ClusterMap> remove_server(const pb::ClusterMap& map, std::string_view name) {
  Result<pb::ClusterMap> next = drain_server(map, name);
  if (!next) {
    return next;
  }
  const ServerId server = *find_server(map, name);
  const uint32_t needed_count = count_dependent_groups(map, server);
  if (needed_count > 0) {
    return make_error(
        ErrorCode::kConflict,
        "server '{}' still holds data of {} groups; drain it and wait for the rebuild", name,
        needed_count);
  }
  mark_removed(*next, server);
  reconcile_groups(map, *next);
  return next;
}

Result<pb::ClusterMap> abandon_server(const pb::ClusterMap& map, std::string_view name,
                                      bool accepts_data_loss) {
  if (accepts_data_loss && !find_server(map, name)) {
    if (pb::ClusterMap accepted = advance_epoch(map); accept_lost_copies(accepted, name)) {
      return accepted;
    }
  }
  Result<pb::ClusterMap> next = drain_server(map, name);
  if (!next) {
    return next;
  }
  const ServerId server = *find_server(map, name);
  if (map.servers(server).is_up()) {
    return make_error(ErrorCode::kConflict, "server '{}' is up; drain it instead", name);
  }
  for (pb::Group& group : *next->mutable_groups()) {
    if (is_arbiter(group, server)) {
      if (!accepts_data_loss) {
        return make_error(ErrorCode::kConflict,
                          "only server '{}' knows the contents of disputed sectors, which may "
                          "change without it; abandoning it requires accept_data_loss",
                          name);
      }
      group.mutable_merge()->clear_arbiters();
    }
    const bool was_holder = is_holder(group, server);
    const bool is_in_merge =
        find_merge(group) != nullptr && std::ranges::count(group.merge().servers(), server) > 0;
    if (find_member(group, server) != nullptr) {
      remove_member(*next, group, server);
    }
    forget_holdings(group, server);
    const auto copies = list_merged_servers(group);
    const auto is_up = [&map](ServerId copy) { return map.servers(copy).is_up(); };
    if (is_in_merge || copies.empty()) {
      FLOWDISK_RETURN_IF_ERROR(replace_last_copy(*next, group, name, accepts_data_loss));
    } else if (was_holder && !accepts_data_loss && std::ranges::none_of(copies, is_up)) {
      return make_error(ErrorCode::kConflict,
                        "server '{}' has the other copy of data of server '{}' and is down; start "
                        "it first, or use accept_data_loss",
                        map.servers(copies.front()).name(), name);
    }
  }
  mark_removed(*next, server);
  if (accepts_data_loss) {
    accept_lost_copies(*next, name);
  }
  reconcile_groups(map, *next);
  return next;
}

pb::ClusterMap start_merges(const pb::ClusterMap& map, std::span<const MergeStart> starts) {
  pb::ClusterMap next = advance_epoch(map);
  for (const MergeStart& start : starts) {
    pb::Group& group = *next.mutable_groups(static_cast<int>(start.group));
    if (group.epoch() == start.group_epoch && plan_merge(map, group) == start.servers &&
        (!start.has_disputes || can_arbitrate(group, start.servers.front()))) {
      start_merge(next, group, start.servers,
                  start.has_disputes ? list_merged_servers(group) : std::vector<ServerId>{});
    }
  }
  reconcile_groups(map, next);
  return next;
}

pb::ClusterMap record_offers(const pb::ClusterMap& map, ServerId server,
                             std::span<const GroupId> groups) {
  pb::ClusterMap next = advance_epoch(map);
  for (const GroupId group : groups) {
    drop_uncompared_server(*next.mutable_groups(static_cast<int>(group)), server);
  }
  reconcile_groups(map, next);
  return next;
}

pb::ClusterMap settle_merges(const pb::ClusterMap& map, std::span<const GroupId> groups) {
  pb::ClusterMap next = advance_epoch(map);
  for (const GroupId group : groups) {
    next.mutable_groups(static_cast<int>(group))->mutable_merge()->clear_arbiters();
  }
  reconcile_groups(map, next);
  return next;
}

}  // namespace flowdisk
