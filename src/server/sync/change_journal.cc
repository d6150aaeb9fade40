#include "server/sync/change_journal.h"

#include <absl/container/flat_hash_set.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <limits>

#include "base/safety_rule.h"
#include "placement/pool_version.h"

namespace flowdisk {
namespace {

/// Before the stored cursor, for a store that loses its last commits.
constexpr uint64_t kSpareSegmentCount = 2;
/// A range takes about 32 bytes, and the journals half of the memory that the index may take.
constexpr uint64_t kIndexCapacityBytesPerRange = 64;
/// The index of format 1 may take 70% of the memory. A fifth of that is about as much as above.
constexpr uint64_t kFirstFormatIndexCapacityBytesPerRange = 160;
/// Of one segment. Each counts towards the bounds of the journals, even if it repeats another.
constexpr size_t kMaxUnmergedRangeCount = 512;

}  // namespace

std::optional<ServerId> find_complete_home_partner(const pb::Group& group, ServerId server) {
  for (const pb::Member& member : group.members()) {
    if (member.server() != server && member.state() == pb::Member::COMPLETE &&
        is_home_server(group, member.server()) && is_home_server(group, server)) {
      return member.server();
    }
  }
  return std::nullopt;
}

ChangeJournal::ChangeJournal(EventLoop& loop, const BlockStore& store, const MapReplica& maps)
    : loop_(loop), store_(store), maps_(maps) {
  segment_timer_.start_after(kCursorInterval);
}

void ChangeJournal::record_change(GroupId group, DiskId disk, ByteRange range) {
  if (const auto journal = journals_.find(group); journal != journals_.end()) {
    journal->second.has_change = journal->second.has_new_change = true;
    add_range(journal->second, disk, range);
  }
}

void ChangeJournal::handle_map() {
  for (GroupId group = 0; std::cmp_less(group, maps_.get_map().groups_size()); ++group) {
    const bool has_journal = journals_.contains(group);
    if (has_journal && !can_keep_journal(group)) {
      drop_journal(group);
    } else if (!has_journal && needs_segments(group)) {
      segment_timer_.start_soon();
    }
  }
}

std::vector<GroupId> ChangeJournal::take_changed_groups() {
  std::vector<GroupId> groups;
  for (auto& [group, journal] : journals_) {
    if (std::exchange(journal.has_new_change, false)) {
      groups.push_back(group);
    }
  }
  return groups;
}

std::optional<JournalCursor> ChangeJournal::issue_cursor(GroupId group,
                                                         JournalCursor stored_cursor) {
  const auto found = journals_.find(group);
  if (found == journals_.end()) {
    return std::nullopt;
  }
  Journal& journal = found->second;
  while (stored_cursor.journal_id == journal.first.journal_id && journal.segments.size() > 1 &&
         journal.first.segment + kSpareSegmentCount < stored_cursor.segment) {
    journal.range_count -= journal.segments.front().count_ranges();
    range_count_ -= journal.segments.front().count_ranges();
    journal.segments.pop_front();
    ++journal.first.segment;
  }
  journal.is_issued = true;
  return JournalCursor{journal.first.journal_id,
                       journal.first.segment + journal.segments.size() - 1};
}

std::optional<std::vector<StoredRange>> ChangeJournal::list_changes(GroupId group,
                                                                    JournalCursor cursor,
                                                                    ExtentKey start,
                                                                    size_t max_count) {
  const auto found = journals_.find(group);
  if (found == journals_.end()) {
    return std::nullopt;
  }
  Journal& journal = found->second;
  if (cursor.journal_id != journal.first.journal_id || cursor.segment < journal.first.segment ||
      cursor.segment - journal.first.segment >= journal.segments.size()) {
    return std::nullopt;
  }
  // The first `max_count` ranges of the union are among the first `max_count` of each segment.
  std::vector<std::pair<ExtentKey, uint64_t>> parts;
  for (size_t index = cursor.segment - journal.first.segment; index < journal.segments.size();
       ++index) {
    merge_ranges(journal, journal.segments[index]);
    const RangeMap& segment = journal.segments[index].merged_ranges;
    auto part = segment.upper_bound(start);
    if (part != segment.begin() &&
        ExtentKey{std::prev(part)->first.disk, std::prev(part)->second} > start) {
      --part;
    }
    for (size_t count = 0; part != segment.end() && count < max_count; ++part, ++count) {
      parts.emplace_back(std::max(part->first, start), part->second);
    }
  }
  std::ranges::sort(parts);
  parts.resize(std::min(parts.size(), max_count));
  std::vector<StoredRange> ranges;
  for (const auto& [key, end] : parts) {
    if (ranges.empty() || ranges.back().disk != key.disk ||
        ranges.back().range.end() < key.offset) {
      ranges.push_back({group, key.disk, {key.offset, 0}});
    }
    ByteRange& range = ranges.back().range;
    range.length = std::max(range.length, end - range.offset);
  }
  return ranges;
}

bool ChangeJournal::can_keep_journal(GroupId group) const {
  const pb::Member* member = maps_.find_own_member(group);
  return member != nullptr && member->state() == pb::Member::COMPLETE &&
         is_home_server(maps_.get_map().groups(static_cast<int>(group)), maps_.get_own_id()) &&
         is_upgrade_finalized(maps_.get_map());
}

bool ChangeJournal::needs_segments(GroupId group) const {
  return can_keep_journal(group) &&
         (find_complete_home_partner(maps_.get_map().groups(static_cast<int>(group)),
                                     maps_.get_own_id()) ||
          !is_enforced(SafetyRule::kStoreCursorWhileComplete));
}

void ChangeJournal::start_segments() {
  segment_timer_.start_after(kCursorInterval);
  const uint64_t bytes_per_range = store_.get_index_status().format_version == 1
                                       ? kFirstFormatIndexCapacityBytesPerRange
                                       : kIndexCapacityBytesPerRange;
  max_range_count_ = std::min<uint64_t>(
      kMaxRangeCount, store_.get_space_usage().index_capacity_bytes / bytes_per_range);
  absl::flat_hash_set<GroupId> started_groups;
  for (GroupId group = 0; std::cmp_less(group, maps_.get_map().groups_size()); ++group) {
    if (!needs_segments(group)) {
      continue;
    }
    Journal& journal = journals_[group];
    if (journal.segments.empty()) {
      journal.first.journal_id = loop_.generate_random() | 1;
    } else if (!journal.is_issued || !journal.has_change) {
      continue;
    }
    journal.segments.emplace_back();
    journal.is_issued = journal.has_change = false;
    started_groups.insert(group);
  }
  if (started_groups.empty() || !is_enforced(SafetyRule::kJournalInDoubt)) {
    return;
  }
  constexpr uint32_t kMax = std::numeric_limits<uint32_t>::max();
  store_.visit_fences([&](DiskId disk, Session) {
    for (const auto& [group, range] : store_.list_in_doubt(disk, {kMax, kMax, kMax})) {
      if (const auto journal = journals_.find(group);
          journal != journals_.end() && started_groups.contains(group)) {
        add_range(journal->second, disk, range);
      }
    }
  });
}

void ChangeJournal::merge_ranges(Journal& journal, Segment& segment) {
  const size_t previous_count = segment.count_ranges();
  RangeMap& ranges = segment.merged_ranges;
  for (auto [start, end] : segment.unmerged_ranges) {
    auto next = ranges.upper_bound({start.disk, end});
    while (next != ranges.begin()) {
      const auto touching = std::prev(next);
      if (touching->first.disk != start.disk || touching->second < start.offset) {
        break;
      }
      start = std::min(start, touching->first);
      end = std::max(end, touching->second);
      next = ranges.erase(touching);
    }
    ranges.insert(next, {start, end});
  }
  segment.unmerged_ranges.clear();
  journal.range_count -= previous_count - ranges.size();
  range_count_ -= previous_count - ranges.size();
}

void ChangeJournal::add_range(Journal& journal, DiskId disk, ByteRange layered_range) {
  const ByteRange range = strip_layer(layered_range);
  Segment& segment = journal.segments.back();
  segment.unmerged_ranges.emplace_back(ExtentKey{disk, range.offset}, range.end());
  ++journal.range_count;
  ++range_count_;
  if (segment.unmerged_ranges.size() == kMaxUnmergedRangeCount) {
    merge_ranges(journal, segment);
  }
  if (journal.range_count > kMaxGroupRangeCount || range_count_ > max_range_count_) {
    const GroupId largest = std::ranges::max_element(journals_, {}, [](const auto& entry) {
                              return entry.second.range_count;
                            })->first;
    spdlog::info("the change journal of group {} is full; its next catch-up compares every extent",
                 largest);
    drop_journal(largest);
  }
}

void ChangeJournal::drop_journal(GroupId group) {
  range_count_ -= journals_.at(group).range_count;
  journals_.erase(group);
}

}  // namespace flowdisk
