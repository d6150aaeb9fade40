// A server on *leave* is out of its groups as in a failover, so every new write gets two copies.
// But it keeps its data, and its substitutes copy no older data. The leave of each group ends by
// itself when another failure reduces its redundancy. A slow server that some group cannot spare
// stays up, and leaves the others. See journal/planned-restarts.md and
// journal/slow-server-leaves.md.
#pragma once

#include <absl/functional/function_ref.h>

#include <span>

#include "placement/cluster_map.h"

namespace flowdisk {

inline constexpr Duration kMaxLeaveTimeout = 7 * 24h;

/// The leave of a server that is about to stop.
struct PlannedRestart {
  ServerId server = 0;
  /// Positive.
  uint32_t timeout_ms = 0;
};

/// A new value of `pb::ServerEntry::leave_time_ms`.
struct LeaveTime {
  ServerId server = 0;
  uint32_t time_ms = 0;
};

inline bool is_on_leave(const pb::ServerEntry& entry) { return entry.leave_timeout_ms() > 0; }

inline bool is_restarting(const pb::ServerEntry& entry) {
  return is_on_leave(entry) && !entry.is_up() && !entry.is_evicted_voluntarily();
}

/// Returns true if `member` takes only the new writes of a home server that is on leave.
inline bool is_copy_deferred(const pb::Group& group, const pb::Member& member) {
  return group.has_absent_server() && !is_full_copy(member) &&
         !is_home_server(group, member.server());
}

/// Fails if over two machines, and over a tenth, are out by choice with the servers for which
/// `is_leaving` holds. In a pool on one machine, each server counts as a machine.
Result<> check_absent_machines(const pb::ClusterMap& map,
                               absl::FunctionRef<bool(ServerId)> is_leaving);
/// Fails unless the pool can spare `server`, which is up, beside `unavailable_servers`: each of its
/// groups keeps a complete copy and a second server, and `check_absent_machines` passes. Also fails
/// until the upgrade is finalized.
Result<> check_planned_restart(const pb::ClusterMap& map, ServerId server,
                               std::span<const ServerId> unavailable_servers);
/// Returns true if `group` keeps a complete copy and its machines without the slow member `server`,
/// and no rebuild depends on that member.
bool can_leave_group(const pb::ClusterMap& map, const pb::Group& group, ServerId server);
bool can_leave_all_groups(const pb::ClusterMap& map, ServerId server);

/// These two edit the next map, before `reconcile_groups`.
void start_planned_restart(pb::ClusterMap& next, const PlannedRestart& restart);
/// Ends each leave that has reached its timeout, so that the rebuild starts.
void end_expired_leaves(pb::ClusterMap& next);

/// For a group with a live full copy. Removes the members on leave that are down or can leave it.
void remove_members_on_leave(const pb::ClusterMap& map, pb::Group& group);
/// For the same groups. Once `absent_server` is a member again, its substitutes keep what they have
/// and take no more writes, so that the catch-up adds no third copy to the pool's load.
void remove_relieved_substitutes(const pb::ClusterMap& map, pb::Group& group);
/// Returns true if each write of `group` is on a live full copy, and on another server that is up
/// or on leave, and `absent_server` is still a home server on leave.
bool can_continue_leave(const pb::ClusterMap& map, const pb::Group& group);

}  // namespace flowdisk
