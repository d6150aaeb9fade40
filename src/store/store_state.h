// Everything that the log's records describe. Live mutations and replay both go through `apply`.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include <deque>
#include <optional>
#include <string>
#include <vector>

#include "store/block_store.h"
#include "store/extent_index.h"
#include "store/format.h"
#include "store/retained_versions.h"
#include "store/segment_table.h"

namespace flowdisk::store {

struct CheckpointCursor {
  LogPosition start;
  IndexKey next_key;
};

class StoreState {
 public:
  explicit StoreState(Geometry geometry)
      : segments_(geometry), index_(segments_), retained_(segments_) {}
  StoreState(const StoreState&) = delete;
  StoreState& operator=(const StoreState&) = delete;

  /// The record must be well formed.
  void apply(const RecordHeader& header, ByteSpan payload);
  /// Applies a watermark record, and returns true if that changed an entry.
  bool advance_watermark(DiskId disk, Version watermark);
  /// Calls `confirm` for each write of `end.session` below `end` that may be in doubt, newest
  /// first. It returns true if that write no longer is.
  void remove_doubt_hints(DiskId disk, Version end,
                          absl::FunctionRef<bool(Version, const StoredRange&)> confirm);
  /// False while replay applies the commits of a writer that retains nothing. Such a writer may
  /// overwrite any retained block, so false drops the history of every disk.
  void set_keeps_history(bool keeps_history);
  bool keeps_history() const { return keeps_history_; }

  /// Visits the index's entries in [`start`, `end`), and then the retained ones, clipped to it.
  void visit_all_versions(IndexKey start, IndexKey end,
                          absl::FunctionRef<void(const IndexedEntry&)> visitor) const;
  /// Returns the entries that now refer to the block of `source`, in sectors [`begin`, `end`).
  absl::InlinedVector<IndexedEntry, 2> find_references(const IndexedEntry& source, uint64_t begin,
                                                       uint64_t end) const;

  SegmentTable& get_segments() { return segments_; }
  const SegmentTable& get_segments() const { return segments_; }
  ExtentIndex& get_index() { return index_; }
  const RetainedVersions& get_retained() const { return retained_; }
  const absl::btree_map<DiskId, Session>& get_fences() const { return fences_; }
  const std::string& get_label() const { return label_; }
  void set_label(std::string label) { label_ = std::move(label); }
  /// Returns the progress of the last replayed checkpoint.
  const CheckpointCursor& get_checkpoint_cursor() const { return checkpoint_cursor_; }
  /// Returns sorted, disjoint ranges.
  std::vector<GroupRange> list_in_doubt(DiskId disk, Session session) const;
  /// Removes and returns the oldest applied `kLost` entry that no earlier call has returned.
  std::optional<IndexedEntry> take_lost_entry();
  void add_lost_entry(const IndexedEntry& lost) { lost_entries_.push_back(lost); }
  /// Returns every range that has had a torn entry since the store was opened.
  const std::vector<StoredRange>& get_torn_ranges() const { return torn_ranges_; }
  /// Returns an upper bound on the record bytes of a checkpoint, without the retained versions.
  uint64_t get_max_checkpoint_bytes() const;

 private:
  /// A range that was in doubt when it was written. The index says whether it still is.
  struct DoubtHint {
    Version version;
    GroupId group;
    uint64_t begin;
    uint64_t end;

    auto operator<=>(const DoubtHint&) const = default;
  };

  void apply_entries(const RecordHeader& header, ByteSpan payload);
  /// Updates the retained versions for `added`, before it enters the index.
  void retain_replaced_entries(const IndexedEntry& added);
  void apply_retained_entries(const RecordHeader& header, ByteSpan payload);
  void drop_history(DiskId disk);
  void apply_label_chunk(ByteSpan payload);
  void raise_fence(DiskId disk, Session session);
  void collect_in_doubt(DiskId disk, const DoubtHint& hint, std::vector<GroupRange>& ranges) const;

  SegmentTable segments_;
  ExtentIndex index_;
  /// Only for sectors whose entry in `index_` is in doubt and newer.
  RetainedVersions retained_;
  bool keeps_history_ = true;
  absl::btree_map<DiskId, Session> fences_;
  absl::flat_hash_map<DiskId, absl::btree_set<DoubtHint>> doubt_hints_;
  std::deque<IndexedEntry> lost_entries_;
  std::vector<StoredRange> torn_ranges_;
  std::string label_;
  std::string partial_label_;
  CheckpointCursor checkpoint_cursor_;
};

}  // namespace flowdisk::store
