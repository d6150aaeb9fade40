// The *disputed* sectors of a merge: those whose newest version, when the merge started, was an
// in-doubt write that a later session may have read past. Only the merge's arbiters know whether
// that write has taken effect. The list must survive a restart, because it cannot be computed again
// once the merge has taken writes. It is stored as tombstones of a group that no map has.
#pragma once

#include <span>
#include <vector>

#include "server/requests/extent_merge.h"

namespace flowdisk {

struct Dispute {
  DiskId disk = 0;
  ByteRange range;
  /// The disk's fence when the merge started. A write of this session or a later one ends the
  /// dispute.
  Session fence;
  /// No other session than `fence` can have read past the write.
  bool has_one_suspect = false;
};

/// Returns the resident group that stores the disputes of `group`.
inline GroupId get_dispute_group(GroupId group) { return group | GroupId{1} << 31; }

class DisputeLedger {
 public:
  DisputeLedger(BlockStore& store, GroupId group) : store_(store), group_(group) {}

  /// Replaces the ledger. Returns false if the store has no room.
  bool write_disputes(std::span<const Dispute> disputes);
  void drop_disputes();

  /// Returns the parts of `newest` that are disputed.
  RangeList list_disputed_ranges(const Extent& newest) const;
  /// Returns the disputed ranges that this store has no later write of.
  /// Includes those whose index is not cached.
  std::vector<StoredRange> list_open_disputes() const;
  /// Ends the disputes in `range` whose one suspect is `session`, which has not used the group yet
  /// and is about to rewrite `range`.
  void clear_suspect(DiskId disk, ByteRange range, Session session);

 private:
  GroupId get_ledger_group() const { return get_dispute_group(group_); }

  BlockStore& store_;
  GroupId group_;
};

}  // namespace flowdisk
