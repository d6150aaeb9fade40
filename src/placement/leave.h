// A server on *leave* is out of its groups as in a failover, so every new write gets two copies.
// But it keeps its data, and its substitutes copy no older data. The leave of each group ends by
// itself when another failure reduces its redundancy. See journal/planned-restarts.md.
#pragma once

#include <span>

#include "placement/cluster_map.h"

namespace flowdisk {

inline constexpr Duration kMaxLeaveTimeout = 7 * 24h;

struct Leave {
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

/// Returns true if `member` takes only the new writes of a home server that is on leave.
inline bool is_copy_deferred(const pb::Group& group, const pb::Member& member) {
  return group.has_absent_server() && !is_full_copy(member) &&
         !is_home_server(group, member.server());
}

/// Fails unless the pool can spare `server`, which is up, beside `unavailable_servers`: each of its
/// groups keeps a complete copy and a second server, and at most two machines or a tenth of all are
/// then out by choice. Also fails until the upgrade is finalized.
Result<> check_leave(const pb::ClusterMap& map, ServerId server,
                     std::span<const ServerId> unavailable_servers);

/// These edit the next map, before `reconcile_groups`.
void start_leave(pb::ClusterMap& next, const Leave& leave);
/// Turns each leave that has reached its timeout into an ordinary failure.
void end_expired_leaves(pb::ClusterMap& next);

/// Returns true if each write of `group` is on a live full copy, and on another server that is up
/// or on leave, and `absent_server` is still a home server on leave.
bool can_continue_leave(const pb::ClusterMap& map, const pb::Group& group);

}  // namespace flowdisk
