#include "replication/dropped_writes.h"

#include <algorithm>
#include <utility>

#include "placement/cluster_map.h"

namespace flowdisk {
namespace {

bool is_complete(const pb::Member& member) { return member.state() == pb::Member::COMPLETE; }

}  // namespace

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
  return is_intact ? RollbackVerdict::kIntact : RollbackVerdict::kSuspect;
}

// A promotion does not change the group epoch, so the servers may be ahead of the host's map.
bool may_read_unverified_store(const pb::Group& group) {
  return group.needs_tombstones() || std::ranges::none_of(group.members(), is_complete);
}

bool are_all_copies_compared(const pb::ClusterMap& map) {
  return !has_down_server(map) && std::ranges::all_of(map.groups(), [](const pb::Group& group) {
    return std::ranges::all_of(group.members(), is_complete);
  });
}

}  // namespace flowdisk
