// What one session knows about which sectors of its disk hold data. The session is the disk's only
// writer, so an answer from a server stays true until the session itself changes the range, or the
// group changes: an abandonment or the repair of a rollback may fill its holes.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include "placement/striping.h"

namespace flowdisk {

enum class RangeState : uint8_t {
  kUnknown,
  /// Reads as zeros, and no write is in flight.
  kHole,
  /// Holds data, or a write is in flight.
  kData,
  /// Holds data that belongs to a snapshot too, so an overwrite allocates.
  kSharedData,
  /// A zero is in flight.
  kZeroing,
};

/// A bounded cache. It tracks a group from `start_tracking` until the group has too many runs.
class AllocationMap {
 public:
  struct Run {
    RangeState state;
    /// The offset at which another allocation starts.
    uint64_t end;
  };

  /// Returns the run that contains `offset`.
  Run find_run(GroupId group, uint64_t offset) const;
  /// Returns the first offset from `offset` that is not a hole, or `offset` while `group` is held.
  uint64_t skip_hole(GroupId group, uint64_t offset) const;
  /// A held group has writes without a sequence yet. They may fill any hole, and a later zero must
  /// follow them.
  void hold_group(GroupId group) { held_groups_.insert(group); }
  void release_group(GroupId group) { held_groups_.erase(group); }
  /// The in-doubt repair of a group may fill any hole too.
  void set_repairing(GroupId group, bool is_repairing);
  /// Returns the location of a block status that examines as much as a server will from `offset`.
  static Striping::Location locate_query(GroupId group, uint64_t offset);

  /// Returns 0 if `group` is not tracked. The value changes whenever the group's runs are dropped.
  uint64_t get_generation(GroupId group) const;
  /// Makes room for the answer to one query. Returns true if `group` starts anew as `kUnknown`.
  bool start_tracking(GroupId group);
  /// These two ignore a group that is not tracked.
  void assign(const Striping::Location& location, RangeState state);
  void replace(const Striping::Location& location, RangeState previous, RangeState state);
  void drop_group(GroupId group) { groups_.erase(group); }
  void clear() { groups_ = {}; }

 private:
  struct Group {
    uint64_t generation = 0;
    /// Keyed by the start of each run. Adjacent runs differ.
    absl::btree_map<uint64_t, RangeState> runs;
  };

  static Run find_run(const Group& group, uint64_t offset);
  static void assign(Group& group, ByteRange range, RangeState state);

  absl::flat_hash_map<GroupId, Group> groups_;
  absl::flat_hash_set<GroupId> held_groups_;
  absl::flat_hash_set<GroupId> repairing_groups_;
  uint64_t last_generation_ = 0;
};

}  // namespace flowdisk
