// What an incomplete member must do about its group, as a pure function of the map.
#pragma once

#include <vector>

#include "server/sync/group_sync.h"

namespace flowdisk {

enum class SyncTask : uint8_t {
  /// The group has no usable source.
  kWait,
  /// The member takes the writes of a merge or a leave, and is backfilled after it.
  kCopyFences,
  /// The member is the base of a planned merge, and lists the disputed sectors.
  kPrepareMerge,
  /// The member copies from each source in turn, and is then promoted.
  kCopyData,
};

struct MemberPlan {
  SyncTask task = SyncTask::kWait;
  Epoch group_epoch = 0;
  /// Each task first copies the fences of all of them.
  std::vector<SyncPlan> sources;
  /// The sources together have every acknowledged write, and no write that must stay hidden.
  bool has_authoritative_sources = false;
  /// See placement/leave.h.
  bool is_copy_deferred = false;
  /// For `kPrepareMerge`: the result of `plan_merge`.
  std::vector<ServerId> merge_servers;

  bool operator==(const MemberPlan&) const = default;
};

/// A member that `has_cursor` prefers a home server as its source, because that has the journal.
MemberPlan choose_member_plan(const pb::ClusterMap& map, GroupId index, const pb::Member& member,
                              bool has_cursor);
/// A returned home server catches up with far less traffic than its substitute's full copy.
bool is_yielding_to_former_member(const pb::Group& group, ServerId server);

}  // namespace flowdisk
