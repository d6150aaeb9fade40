#include "placement/planned_restart.h"

#include <algorithm>

#include "placement/group_reconciler.h"
#include "placement/map_transitions.h"
#include "placement/pool_version.h"

namespace flowdisk {
namespace {

/// Checks the groups that `server` has left between `map` and `next`.
Result<> check_groups(const pb::ClusterMap& map, const pb::ClusterMap& next, ServerId server) {
  const auto is_staying_copy = [&](const pb::Member& member) {
    return member.state() == pb::Member::COMPLETE && next.servers(member.server()).is_up();
  };
  for (int index = 0; index < map.groups_size(); ++index) {
    if (find_member(map.groups(index), server) == nullptr) {
      continue;
    }
    const bool has_copy = std::ranges::any_of(map.groups(index).members(), is_staying_copy);
    if (!has_copy || next.groups(index).members_size() < 2) {
      return make_error(ErrorCode::kConflict, "without server '{}', group {} would have no {}",
                        map.servers(server).name(), index,
                        has_copy ? "second server for its writes" : "complete copy");
    }
  }
  return {};
}

}  // namespace

bool is_standing_in(const pb::ClusterMap& map, const pb::Group& group, const pb::Member& member) {
  const ServerId former = group.former_member().server();
  return group.has_former_member() && is_restarting(map.servers(former)) &&
         is_home_server(group, former) && !is_home_server(group, member.server()) &&
         !is_full_copy(member) && count_live_copies(map, group) > 0;
}

Result<pb::ClusterMap> plan_restart(const pb::ClusterMap& map, std::span<const ServerId> servers,
                                    uint32_t timeout_seconds) {
  if (!is_upgrade_finalized(map)) {
    return make_error(ErrorCode::kConflict,
                      "a planned restart requires 'flowdisk upgrade finalize'");
  }
  pb::ClusterMap next = advance_epoch(map);
  for (const ServerId server : servers) {
    pb::ServerEntry& entry = *next.mutable_servers(server);
    if (!entry.is_up() && !is_restarting(entry)) {
      return make_error(ErrorCode::kConflict, "server '{}' is down already ({})", entry.name(),
                        entry.down_reason());
    }
    entry.set_is_up(false);
    entry.set_down_reason("planned restart");
    entry.set_restart_timeout_seconds(timeout_seconds);
    entry.clear_is_evicted_voluntarily();
  }
  reconcile_groups(map, next);
  for (const ServerId server : servers) {
    FLOWDISK_RETURN_IF_ERROR(check_groups(map, next, server));
  }
  return next;
}

pb::ClusterMap end_planned_restart(const pb::ClusterMap& map, std::span<const ServerId> servers,
                                   std::string_view down_reason) {
  pb::ClusterMap next = advance_epoch(map);
  for (const ServerId server : servers) {
    next.mutable_servers(server)->clear_restart_timeout_seconds();
    next.mutable_servers(server)->set_down_reason(std::string(down_reason));
  }
  return next;
}

}  // namespace flowdisk
