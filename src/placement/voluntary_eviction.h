// When the pool can afford to evict a server that still works.
#pragma once

#include <span>

#include "placement/leave.h"
#include "placement/space_balance.h"

namespace flowdisk {

inline bool is_out_voluntarily(const pb::ServerEntry& entry) {
  return !entry.is_up() && entry.is_evicted_voluntarily() &&
         entry.mode() != pb::ServerEntry::REMOVED;
}

/// Returns true for a server that is evicted for its slowness, and not rebuilt yet.
inline bool is_out_on_leave(const pb::ServerEntry& entry) {
  return is_out_voluntarily(entry) && is_on_leave(entry);
}

/// Returns true for a slow server that some group cannot spare yet. It leaves each group once two
/// other members are complete, or at once if it is on leave (placement/leave.h).
inline bool is_departing(const pb::ServerEntry& entry) {
  return entry.is_up() && !entry.down_reason().empty();
}

/// Returns true if no server of another machine is out for its slowness, every group that
/// `server`'s machine has not already left has two complete copies, and the other servers can take
/// its groups. `spaces` is indexed by server. In a pool on one machine, each server counts as a
/// machine.
bool can_evict_voluntarily(const pb::ClusterMap& map, ServerId server,
                           std::span<const ServerSpace> spaces);

/// Returns true if the pool can afford that `server` starts or continues its departure.
bool can_depart(const pb::ClusterMap& map, ServerId server, std::span<const ServerSpace> spaces);
/// Returns the fewest quarters of its groups that `server` must serve during a leave, which other
/// machines may be on too. `kAllQuarters` means that the pool cannot afford one. `reserved_load` is
/// as in `is_within_slow_leave_limit`.
uint32_t count_required_quarters(const pb::ClusterMap& map, ServerId server,
                                 std::span<const ServerSpace> spaces, double reserved_load);

}  // namespace flowdisk
