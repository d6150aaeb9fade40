// The in-memory map from (group, disk, sector) to entries.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>
#include <absl/functional/function_ref.h>

#include <algorithm>
#include <deque>
#include <limits>
#include <memory>
#include <vector>

#include "store/format.h"
#include "store/segment_table.h"

namespace flowdisk::store {

struct IndexKey {
  GroupId group = 0;
  DiskId disk = 0;
  uint64_t sector = 0;

  auto operator<=>(const IndexKey&) const = default;
};

inline constexpr IndexKey kIndexEnd{std::numeric_limits<GroupId>::max(),
                                    std::numeric_limits<DiskId>::max(), kSectorLimit};

/// An entry with the fields that the index stores once for many entries.
struct IndexedEntry {
  GroupId group = 0;
  DiskId disk = 0;
  Session session;
  Entry entry;
  /// The entry is in `RetainedVersions`, and not in the index.
  bool is_retained = false;

  Version get_version() const { return {session, entry.sequence}; }
  IndexKey get_start_key() const { return {group, disk, entry.sector}; }
  IndexKey get_end_key() const { return {group, disk, entry.get_end()}; }
};

/// Entries are sorted arrays (leaves) under one B-tree per group, so that they cost little more
/// than their 24 bytes. Large removals detach whole leaves, whose segments stay occupied until
/// `release_detached` gets to them.
class ExtentIndex {
 public:
  struct Totals {
    uint64_t entry_count = 0;
    uint64_t data_bytes = 0;
  };

  explicit ExtentIndex(SegmentTable& segments) : segments_(segments) {}

  /// Replaces the sectors of each entry in turn. `EntryKind::kAbsent` only removes.
  void assign(GroupId group, DiskId disk, Session session, std::span<const Entry> entries);
  void drop_group(GroupId group);
  void drop_disk(DiskId disk);
  /// Calls `update` for the in-doubt entries of `version` that overlap [`start`, `end_sector`). It
  /// may change only their flags.
  void update_in_doubt(IndexKey start, uint64_t end_sector, const Version& version,
                       absl::FunctionRef<void(Entry&)> update);

  /// Visits the entries in [`start`, `end`), clipped to it, until `visitor` returns false.
  void visit(IndexKey start, IndexKey end,
             absl::FunctionRef<bool(const IndexedEntry&)> visitor) const;
  /// Returns the first sector of the disk's `count`-th entry before `key`, or 0 if it has fewer.
  uint64_t find_earlier_sector(IndexKey key, size_t count) const;

  bool has_detached() const { return !detached_leaves_.empty() || !detached_groups_.empty(); }
  /// Releases about a millisecond's worth of detached leaves.
  void release_detached();

  uint64_t get_entry_count() const { return totals_.entry_count; }
  /// May be too high while `has_detached()`.
  uint64_t get_tombstone_count() const { return std::min(tombstone_count_, totals_.entry_count); }
  uint64_t get_data_bytes() const { return totals_.data_bytes; }
  uint64_t get_group_bytes(GroupId group) const;
  Totals get_disk_totals(DiskId disk) const;
  /// Includes the allocator's overhead and the reference counts of the data's pages.
  uint64_t estimate_memory_bytes() const;

 private:
  struct Leaf {
    DiskId disk = 0;
    std::vector<Entry> entries;
    absl::InlinedVector<Session, 1> sessions;
    uint64_t data_bytes = 0;
  };
  /// The key is (disk, sector). A leaf is not empty, and its entries belong to that disk and lie
  /// between its key and the next.
  using LeafKey = std::pair<DiskId, uint64_t>;
  using LeafMap = absl::btree_map<LeafKey, std::unique_ptr<Leaf>>;
  struct Group {
    LeafMap leaves;
    Totals totals;
  };

  static uint64_t intern_session(Leaf& leaf, Session session);
  static void remove_unused_sessions(Leaf& leaf);
  static void split_leaf(LeafMap& leaves, LeafMap::iterator position, bool is_append);
  /// Assigns a non-empty prefix of `entries` to one leaf, and returns its length.
  size_t assign_to_leaf(Group& group, DiskId disk, Session session, std::span<const Entry> entries);
  /// Appends the ascending entries below `sector_limit` that follow `leaf`'s last entry, with that
  /// entry's session. Returns their number. This is how a checkpoint is loaded.
  size_t extend_leaf(Group& group, Leaf& leaf, uint64_t sector_limit,
                     std::span<const Entry> entries);
  /// Removes [`begin`, `end`) from `leaf`, and inserts `replacement` there unless it is null.
  void splice(Group& group, Leaf& leaf, uint64_t begin, uint64_t end, const Entry* replacement);
  /// Removes the sectors below `end` from the leaves of `disk` that start at `first`.
  void remove_leaves(Group& group, LeafMap::iterator first, DiskId disk, uint64_t end);
  void subtract_totals(Group& group, DiskId disk, Totals removed);
  void register_entry(const Entry& entry);
  void release_entry(const Entry& entry);
  void release_leaf(const Leaf& leaf);

  SegmentTable& segments_;
  absl::btree_map<GroupId, Group> groups_;
  Totals totals_;
  absl::flat_hash_map<DiskId, Totals> disk_totals_;
  uint64_t leaf_count_ = 0;
  uint64_t tombstone_count_ = 0;
  std::deque<std::unique_ptr<Leaf>> detached_leaves_;
  std::deque<LeafMap> detached_groups_;
};

}  // namespace flowdisk::store
