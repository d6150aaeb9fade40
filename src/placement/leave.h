// A server on *leave* is out of its groups as in a failover, so every new write gets two copies.
// But it keeps its data, and its substitutes copy no older data. The leave of each group ends by
// itself when another failure reduces its redundancy. A slow server that some group cannot spare
// stays up, and leaves the others. It may also keep some quarters of its groups by choice. See
// journal/planned-restarts.md and journal/slow-server-leaves.md.
#pragma once

#include <span>

#include "placement/cluster_map.h"

namespace flowdisk {

inline constexpr Duration kMaxLeaveTimeout = 7 * 24h;
inline constexpr uint32_t kAllQuarters = 4;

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

/// Returns how many quarters of its groups a server serves by choice: all of them, unless it is
/// down or departs.
uint32_t count_served_quarters(const pb::ServerEntry& entry);
/// Returns true if a slow server serves a part of its groups by choice, as a test under load.
inline bool is_on_trial(const pb::ServerEntry& entry) {
  return count_served_quarters(entry) % kAllQuarters != 0;
}
/// Returns true if `server` departs, and group `index` is not among those that it serves by choice.
bool is_departing_from(const pb::ClusterMap& map, GroupId index, ServerId server);

/// Returns true if a home server is out of `group` for an unknown time: it has failed, departs or
/// is cut off, and is not on leave. Its substitute then stands for it, in a leave and in a drain.
bool lacks_home_server(const pb::ClusterMap& map, const pb::Group& group);

/// Returns true if `member` takes only the new writes of a server that is on leave.
inline bool is_copy_deferred(const pb::Group& group, const pb::Member& member) {
  return group.has_absent_server() && member.server() != group.absent_server() &&
         !is_full_copy(member) && !is_home_server(group, member.server());
}

/// Returns true if the pool can afford that the slow `server` serves `served_quarters` of its
/// groups: most machines still serve all of theirs, and the shares in service can carry
/// `reserved_load`, which is in units of one server's capacity. The shares of two machines, or a
/// tenth, may always be out. In a pool on one machine, each server counts as a machine.
bool is_within_slow_leave_limit(const pb::ClusterMap& map, ServerId server,
                                uint32_t served_quarters, double reserved_load);
/// Fails unless the pool can spare `server`, which is up, beside `unavailable_servers`: each of its
/// groups keeps a complete copy and a second server, and at most two machines or a tenth are out by
/// choice, or a fifth with the shares that servers on trial have left. Also fails until the upgrade
/// is finalized.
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

/// For a group with a live full copy. Removes the members on leave that are down, or depart from it
/// and can leave it.
void remove_members_on_leave(const pb::ClusterMap& map, GroupId index, pb::Group& group);
/// For the same groups. Makes `absent_server` a member again after its restart, if it is no home
/// server.
void add_restarted_substitute(const pb::ClusterMap& map, pb::Group& group);
/// For the same groups. Once `absent_server` is a member again, its substitutes keep what they have
/// and take no more writes, so that the catch-up adds no third copy to the pool's load.
void remove_relieved_substitutes(const pb::ClusterMap& map, pb::Group& group);
/// Returns true if each write of `group` is on a live full copy, and on another server that is up
/// or on leave, and `absent_server` is still on leave without a full copy, and is a home server or
/// stands for one.
bool can_continue_leave(const pb::ClusterMap& map, const pb::Group& group);

}  // namespace flowdisk
