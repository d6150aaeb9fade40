#include "replication/dropped_writes.h"

#include <algorithm>
#include <utility>

namespace flowdisk {

RollbackVerdict check_rollback(const pb::ClusterMap& map, const DroppedWrites& writes) {
  if (map.epoch() < writes.group_epoch) {
    return RollbackVerdict::kPending;
  }
  if (std::cmp_greater_equal(writes.server, map.servers_size())) {
    // The writes are of another pool.
    return RollbackVerdict::kIntact;
  }
  const pb::ServerEntry& entry = map.servers(static_cast<int>(writes.server));
  if (entry.incarnation() == writes.incarnation) {
    return entry.mode() == pb::ServerEntry::REMOVED ? RollbackVerdict::kIntact
                                                    : RollbackVerdict::kPending;
  }
  const bool is_intact = std::ranges::any_of(entry.restarts(), [&](const auto& restart) {
    return restart.previous_incarnation() == writes.incarnation &&
           (restart.is_store_stale() || restart.recovered_sequence() >= writes.sequence);
  });
  if (is_intact) {
    return RollbackVerdict::kIntact;
  }
  return std::ranges::any_of(map.servers(),
                             [&](const pb::ServerEntry& other) {
                               return other.lost_copy_epoch() > writes.group_epoch;
                             })
             ? RollbackVerdict::kLost
             : RollbackVerdict::kSuspect;
}

}  // namespace flowdisk
