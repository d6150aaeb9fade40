// The ranges that this server has changed lately, for each group of which it is a complete home
// server. The group's other home server stores a *cursor* into this journal
// (server/sync/cursor_keeper.h), and after an absence compares only the ranges behind that cursor.
//
// A journal is a sequence of segments, and a cursor names one. A segment starts with the ranges
// that are in doubt here at its start, and gets every later change. Outside the segments from a
// cursor on, this store therefore has only writes that were acknowledged before that cursor was
// issued. A journal is in memory. When it is lost or full, its cursors are refused.
#pragma once

#include <absl/container/btree_map.h>

#include <deque>
#include <optional>
#include <vector>

#include "runtime/event_loop.h"
#include "server/membership/map_replica.h"
#include "server/sync/journal_cursor.h"

namespace flowdisk {

/// Of the start of a segment, and of the requests for a cursor.
inline constexpr Duration kCursorInterval = 1s;

/// Returns the other home server of `group` if `server` is one, and the other is a complete member.
std::optional<ServerId> find_complete_home_partner(const pb::Group& group, ServerId server);

class ChangeJournal {
 public:
  /// With more missed writes than these, their copy costs more than a comparison of the group.
  static constexpr size_t kMaxGroupRangeCount = 256 * 1024;
  static constexpr size_t kMaxRangeCount = 1024 * 1024;

  ChangeJournal(EventLoop& loop, const BlockStore& store, const MapReplica& maps);

  /// Gets every range that is put, retained or erased.
  void record_change(GroupId group, DiskId disk, ByteRange range);
  /// Drops the journals of the groups in which this server may have missed a write, and starts
  /// those of its promotions.
  void handle_map();
  /// Returns the groups with a journal that have changed since the previous call.
  std::vector<GroupId> take_changed_groups();

  /// For a complete member of the current group epoch, whose store has `stored_cursor`. Frees the
  /// older segments.
  std::optional<JournalCursor> issue_cursor(GroupId group, JournalCursor stored_cursor);
  /// Returns the first plain ranges that have changed in any layer since `cursor`, clipped to the
  /// keys from `start` on, ascending and disjoint. The list is empty only at the end. Returns
  /// nothing for a refused cursor.
  std::optional<std::vector<StoredRange>> list_changes(GroupId group, JournalCursor cursor,
                                                       ExtentKey start, size_t max_count);

 private:
  /// From the start of each range to its end offset. The ranges neither overlap nor touch.
  using RangeMap = absl::btree_map<ExtentKey, uint64_t>;
  struct Segment {
    RangeMap merged_ranges;
    /// The latest ones. Most segments are small and never read, so they merge none.
    std::vector<std::pair<ExtentKey, uint64_t>> unmerged_ranges;

    size_t count_ranges() const { return merged_ranges.size() + unmerged_ranges.size(); }
  };
  struct Journal {
    /// Of the first element of `segments`.
    JournalCursor first;
    std::deque<Segment> segments;
    size_t range_count = 0;
    /// These two are of the last segment.
    bool is_issued = false;
    bool has_change = false;
    /// For `take_changed_groups`.
    bool has_new_change = false;
  };

  bool can_keep_journal(GroupId group) const;
  /// Returns true if the partner can get a cursor now.
  bool needs_segments(GroupId group) const;
  void start_segments();
  void add_range(Journal& journal, DiskId disk, ByteRange layered_range);
  void merge_ranges(Journal& journal, Segment& segment);
  void drop_journal(GroupId group);

  EventLoop& loop_;
  const BlockStore& store_;
  const MapReplica& maps_;
  absl::btree_map<GroupId, Journal> journals_;
  size_t range_count_ = 0;
  /// Lower in a server with little memory.
  size_t max_range_count_ = kMaxRangeCount;
  Timer segment_timer_{loop_, [this] { start_segments(); }};
};

}  // namespace flowdisk
