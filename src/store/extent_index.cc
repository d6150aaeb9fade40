#include "store/extent_index.h"

#include <algorithm>

namespace flowdisk::store {
namespace {

constexpr size_t kMaxLeafEntries = 480;
/// Below the 256 values of `Entry::session_index`, and above the entries of half a leaf.
constexpr size_t kMaxLeafSessions = 250;
/// Leaves grow by a constant, since doubling would waste a quarter of the index.
constexpr size_t kLeafGrowthEntries = 16;
constexpr size_t kLeavesPerRelease = 128;
/// An entry with its part of the leaf's spare capacity and of the heap's fragmentation.
constexpr uint64_t kEntryMemoryBytes = sizeof(Entry) + 8;
/// A leaf's two allocations and its slot in the B-tree.
constexpr uint64_t kLeafMemoryBytes = 160;

/// Returns the first entry that ends after `sector`.
template <typename Entries>
auto find_entry(Entries& entries, uint64_t sector) {
  // Request data evicts the leaves from the cache. This overlaps the misses of the first four
  // steps.
  constexpr size_t kPrefetchCount = 16;
  for (size_t index = 0; index < kPrefetchCount; ++index) {
    __builtin_prefetch(entries.data() + index * entries.size() / kPrefetchCount);
  }
  auto position = std::partition_point(entries.begin(), entries.end(),
                                       [&](const Entry& entry) { return entry.sector <= sector; });
  return position != entries.begin() && position[-1].get_end() > sector ? position - 1 : position;
}

/// Returns the leaf of `disk` whose key range contains `sector`, or else the next leaf.
template <typename Leaves>
auto find_leaf(Leaves& leaves, DiskId disk, uint64_t sector) {
  auto next = leaves.upper_bound(std::pair(disk, sector));
  if (next != leaves.begin()) {
    if (auto previous = std::prev(next); previous->first.first == disk) {
      return previous;
    }
  }
  return next;
}

}  // namespace

void ExtentIndex::assign(GroupId group, DiskId disk, Session session,
                         std::span<const Entry> entries) {
  while (!entries.empty()) {
    Group& target = groups_[group];
    leaf_count_ -= target.leaves.size();
    entries = entries.subspan(assign_to_leaf(target, disk, session, entries));
    leaf_count_ += target.leaves.size();
  }
}

size_t ExtentIndex::assign_to_leaf(Group& group, DiskId disk, Session session,
                                   std::span<const Entry> entries) {
  const uint64_t begin = entries.front().sector;
  const uint64_t end = entries.front().get_end();
  auto position = find_leaf(group.leaves, disk, begin);
  if (position == group.leaves.end() || position->first > LeafKey(disk, begin)) {
    position = group.leaves.emplace_hint(position, LeafKey(disk, 0), std::make_unique<Leaf>(disk));
  }
  if (auto next = std::next(position);
      next != group.leaves.end() && next->first < LeafKey(disk, end)) {
    remove_leaves(group, next, disk, end);
    position = find_leaf(group.leaves, disk, begin);
  }

  Leaf& leaf = *position->second;
  Entry entry = entries.front();
  const bool is_removal = entry.kind == EntryKind::kAbsent;
  if (!is_removal) {
    entry.session_index = intern_session(leaf, session);
  }
  splice(group, leaf, begin, end, is_removal ? nullptr : &entry);
  if (leaf.entries.empty()) {
    group.leaves.erase(position);
  } else if (leaf.sessions.size() > kMaxLeafSessions && leaf.entries.size() > kMaxLeafSessions) {
    split_leaf(group.leaves, position, /*is_append=*/false);
  } else if (leaf.entries.size() > kMaxLeafEntries) {
    split_leaf(group.leaves, position, leaf.entries.back().sector == begin);
  } else if (entries.size() > 1 && leaf.entries.back().sector == begin) {
    const auto next = std::next(position);
    const bool is_last = next == group.leaves.end() || next->first.first != disk;
    return 1 + extend_leaf(group, leaf, is_last ? kSectorLimit : next->first.second,
                           entries.subspan(1));
  }
  return 1;
}

size_t ExtentIndex::extend_leaf(Group& group, Leaf& leaf, uint64_t sector_limit,
                                std::span<const Entry> entries) {
  size_t count = 0;
  for (uint64_t end = leaf.entries.back().get_end(); count < entries.size();
       end = entries[count++].get_end()) {
    const Entry& entry = entries[count];
    if (leaf.entries.size() + count >= kMaxLeafEntries || entry.kind == EntryKind::kAbsent ||
        entry.sector < end || entry.get_end() > sector_limit) {
      break;
    }
  }
  leaf.entries.reserve(leaf.entries.size() + count);
  const uint64_t previous_bytes = leaf.data_bytes;
  for (Entry entry : entries.first(count)) {
    entry.session_index = leaf.entries.back().session_index;
    leaf.entries.push_back(entry);
    register_entry(entry);
    leaf.data_bytes += entry.get_data_bytes();
  }
  subtract_totals(group, leaf.disk, {-uint64_t{count}, previous_bytes - leaf.data_bytes});
  return count;
}

void ExtentIndex::splice(Group& group, Leaf& leaf, uint64_t begin, uint64_t end,
                         const Entry* replacement) {
  std::vector<Entry>& entries = leaf.entries;
  const size_t first = find_entry(entries, begin) - entries.begin();
  size_t last = first;
  while (last < entries.size() && entries[last].sector < end) {
    ++last;
  }
  absl::InlinedVector<Entry, 3> inserted;
  if (first < last && entries[first].sector < begin) {
    inserted.push_back(entries[first].clip(0, begin));
  }
  if (replacement != nullptr) {
    inserted.push_back(*replacement);
  }
  if (first < last && entries[last - 1].get_end() > end) {
    inserted.push_back(entries[last - 1].clip(end, kSectorLimit));
  }

  // Unsigned arithmetic wraps, so `removed` may stand for a negative amount.
  const size_t removed_count = last - first;
  Totals removed{.entry_count = removed_count - inserted.size()};
  for (const Entry& entry : inserted) {
    register_entry(entry);
    removed.data_bytes -= entry.get_data_bytes();
  }
  for (const Entry& entry : std::span(entries).subspan(first, removed_count)) {
    release_entry(entry);
    removed.data_bytes += entry.get_data_bytes();
  }
  leaf.data_bytes -= removed.data_bytes;
  subtract_totals(group, leaf.disk, removed);

  if (inserted.size() > removed_count) {
    const size_t added_count = inserted.size() - removed_count;
    if (entries.size() + added_count > entries.capacity()) {
      entries.reserve(entries.size() + added_count + std::min(entries.size(), kLeafGrowthEntries));
    }
    entries.insert(entries.begin() + last, added_count, Entry{});
  } else {
    entries.erase(entries.begin() + first + inserted.size(), entries.begin() + last);
  }
  std::ranges::copy(inserted, entries.begin() + first);
  if (entries.capacity() > entries.size() + 2 * kLeafGrowthEntries) {
    entries.shrink_to_fit();
  }
}

void ExtentIndex::remove_leaves(Group& group, LeafMap::iterator first, DiskId disk, uint64_t end) {
  std::unique_ptr<Leaf> remainder;
  auto last = first;
  for (; last != group.leaves.end() && last->first < LeafKey(disk, end); ++last) {
    Leaf& leaf = *last->second;
    const auto next = std::next(last);
    const bool is_covered = end == kSectorLimit ||
                            (next != group.leaves.end() && next->first <= LeafKey(disk, end)) ||
                            leaf.entries.back().get_end() <= end;
    if (is_covered) {
      subtract_totals(group, disk, {leaf.entries.size(), leaf.data_bytes});
      detached_leaves_.push_back(std::move(last->second));
    } else {
      splice(group, leaf, 0, end, nullptr);
      remainder = std::move(last->second);
    }
  }
  last = group.leaves.erase(first, last);
  if (remainder) {
    group.leaves.emplace_hint(last, LeafKey(disk, end), std::move(remainder));
  }
}

void ExtentIndex::split_leaf(LeafMap& leaves, LeafMap::iterator position, bool is_append) {
  Leaf& lower = *position->second;
  // Ascending insertion, as in the replay of a checkpoint, leaves full leaves behind.
  const size_t lower_count = is_append ? kMaxLeafEntries : lower.entries.size() / 2;
  auto upper = std::make_unique<Leaf>(lower.disk);
  upper->entries.assign(lower.entries.begin() + lower_count, lower.entries.end());
  upper->sessions = lower.sessions;
  for (const Entry& entry : upper->entries) {
    upper->data_bytes += entry.get_data_bytes();
  }
  lower.data_bytes -= upper->data_bytes;
  lower.entries.resize(lower_count);
  lower.entries.shrink_to_fit();
  remove_unused_sessions(lower);
  remove_unused_sessions(*upper);
  const LeafKey key(position->first.first, uint64_t{upper->entries.front().sector});
  leaves.emplace_hint(std::next(position), key, std::move(upper));
}

uint64_t ExtentIndex::intern_session(Leaf& leaf, Session session) {
  if (auto known = std::ranges::find(leaf.sessions, session); known != leaf.sessions.end()) {
    return known - leaf.sessions.begin();
  }
  remove_unused_sessions(leaf);
  leaf.sessions.push_back(session);
  return leaf.sessions.size() - 1;
}

void ExtentIndex::remove_unused_sessions(Leaf& leaf) {
  absl::InlinedVector<Session, 1> used;
  absl::InlinedVector<int, 16> new_indexes(leaf.sessions.size(), -1);
  for (Entry& entry : leaf.entries) {
    int& new_index = new_indexes[entry.session_index];
    if (new_index < 0) {
      new_index = used.size();
      used.push_back(leaf.sessions[entry.session_index]);
    }
    entry.session_index = new_index;
  }
  leaf.sessions = std::move(used);
}

void ExtentIndex::subtract_totals(Group& group, DiskId disk, Totals removed) {
  Totals& disk_totals = disk_totals_[disk];
  for (Totals* totals : {&group.totals, &disk_totals, &totals_}) {
    totals->entry_count -= removed.entry_count;
    totals->data_bytes -= removed.data_bytes;
  }
  if (disk_totals.entry_count == 0) {
    disk_totals_.erase(disk);
  }
}

void ExtentIndex::drop_group(GroupId group) {
  auto position = groups_.find(group);
  if (position == groups_.end()) {
    return;
  }
  for (const auto& [key, leaf] : position->second.leaves) {
    subtract_totals(position->second, leaf->disk, {leaf->entries.size(), leaf->data_bytes});
  }
  leaf_count_ -= position->second.leaves.size();
  if (!position->second.leaves.empty()) {
    detached_groups_.push_back(std::move(position->second.leaves));
  }
  groups_.erase(position);
}

void ExtentIndex::drop_disk(DiskId disk) {
  for (auto& [id, group] : groups_) {
    leaf_count_ -= group.leaves.size();
    remove_leaves(group, group.leaves.lower_bound(LeafKey(disk, 0)), disk, kSectorLimit);
    leaf_count_ += group.leaves.size();
  }
}

void ExtentIndex::update_in_doubt(IndexKey start, uint64_t end_sector, const Version& version,
                                  absl::FunctionRef<void(Entry&)> update) {
  auto group = groups_.find(start.group);
  if (group == groups_.end()) {
    return;
  }
  LeafMap& leaves = group->second.leaves;
  for (auto position = find_leaf(leaves, start.disk, start.sector);
       position != leaves.end() && position->first < LeafKey(start.disk, end_sector); ++position) {
    Leaf& leaf = *position->second;
    for (auto entry = find_entry(leaf.entries, start.sector);
         entry != leaf.entries.end() && entry->sector < end_sector; ++entry) {
      if (entry->is_in_doubt && entry->sequence == version.sequence &&
          leaf.sessions[entry->session_index] == version.session) {
        update(*entry);
      }
    }
  }
}

void ExtentIndex::visit(IndexKey start, IndexKey end,
                        absl::FunctionRef<bool(const IndexedEntry&)> visitor) const {
  if (start >= end) {
    return;
  }
  for (auto group = groups_.lower_bound(start.group);
       group != groups_.end() && group->first <= end.group; ++group) {
    const LeafMap& leaves = group->second.leaves;
    auto position =
        group->first == start.group ? find_leaf(leaves, start.disk, start.sector) : leaves.begin();
    for (; position != leaves.end(); ++position) {
      const auto [disk, leaf_sector] = position->first;
      if (IndexKey{group->first, disk, leaf_sector} >= end) {
        return;
      }
      const Leaf& leaf = *position->second;
      const uint64_t begin = group->first == start.group && disk == start.disk ? start.sector : 0;
      const uint64_t limit =
          group->first == end.group && disk == end.disk ? end.sector : kSectorLimit;
      auto entry = begin <= leaf_sector ? leaf.entries.begin() : find_entry(leaf.entries, begin);
      for (; entry != leaf.entries.end() && entry->sector < limit; ++entry) {
        IndexedEntry visited{group->first, disk, leaf.sessions[entry->session_index],
                             entry->clip(begin, limit)};
        visited.entry.session_index = 0;
        if (!visitor(visited)) {
          return;
        }
      }
    }
  }
}

uint64_t ExtentIndex::find_earlier_sector(IndexKey key, size_t count) const {
  const auto group = groups_.find(key.group);
  if (group == groups_.end()) {
    return 0;
  }
  const LeafMap& leaves = group->second.leaves;
  for (auto position = std::make_reverse_iterator(leaves.upper_bound({key.disk, key.sector}));
       position != leaves.rend() && position->first.first == key.disk; ++position) {
    const std::vector<Entry>& entries = position->second->entries;
    const size_t earlier_count = find_entry(entries, key.sector) - entries.begin();
    if (count > 0 && earlier_count >= count) {
      return entries[earlier_count - count].sector;
    }
    count -= std::min(count, earlier_count);
  }
  return 0;
}

void ExtentIndex::release_detached() {
  for (size_t count = 0; count < kLeavesPerRelease && has_detached(); ++count) {
    if (!detached_leaves_.empty()) {
      release_leaf(*detached_leaves_.front());
      detached_leaves_.pop_front();
      continue;
    }
    LeafMap& leaves = detached_groups_.front();
    release_leaf(*leaves.begin()->second);
    leaves.erase(leaves.begin());
    if (leaves.empty()) {
      detached_groups_.pop_front();
    }
  }
}

void ExtentIndex::register_entry(const Entry& entry) {
  segments_.add_entry(entry);
  tombstone_count_ += entry.kind == EntryKind::kZero ? 1 : 0;
}

void ExtentIndex::release_entry(const Entry& entry) {
  segments_.remove_entry(entry);
  tombstone_count_ -= entry.kind == EntryKind::kZero ? 1 : 0;
}

void ExtentIndex::release_leaf(const Leaf& leaf) {
  for (const Entry& entry : leaf.entries) {
    release_entry(entry);
  }
}

uint64_t ExtentIndex::get_group_bytes(GroupId group) const {
  auto position = groups_.find(group);
  return position == groups_.end() ? 0 : position->second.totals.data_bytes;
}

ExtentIndex::Totals ExtentIndex::get_disk_totals(DiskId disk) const {
  const auto position = disk_totals_.find(disk);
  return position == disk_totals_.end() ? Totals() : position->second;
}

uint64_t ExtentIndex::estimate_memory_bytes() const {
  return totals_.entry_count * kEntryMemoryBytes + leaf_count_ * kLeafMemoryBytes +
         totals_.data_bytes / kPageBytes / 2;
}

}  // namespace flowdisk::store
