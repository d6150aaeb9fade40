#include "store/store_state.h"

#include <algorithm>
#include <ranges>
#include <tuple>

namespace flowdisk::store {

void StoreState::apply(const RecordHeader& header, ByteSpan payload) {
  switch (header.type) {
    case RecordType::kEntries:
    case RecordType::kCheckpointEntries:
      return apply_entries(header, payload);
    case RecordType::kRetainedEntries:
      return apply_retained_entries(header, payload);
    case RecordType::kDropHistory:
      return drop_history(header.disk);
    case RecordType::kHistoryMarker:
      return;
    case RecordType::kDropGroup:
      retained_.erase({header.group, 0, 0}, {header.group, kIndexEnd.disk, kSectorLimit});
      return index_.drop_group(header.group);
    case RecordType::kDropDisk:
      drop_history(header.disk);
      fences_.erase(header.disk);
      doubt_hints_.erase(header.disk);
      return index_.drop_disk(header.disk);
    case RecordType::kFence:
      return raise_fence(header.disk, header.session);
    case RecordType::kWatermark:
      advance_watermark(header.disk, {header.session, load_value<uint64_t>(payload)});
      return;
    case RecordType::kLabelChunk:
      return apply_label_chunk(payload);
    case RecordType::kCheckpointProgress: {
      const auto progress = load_value<CheckpointProgress>(payload);
      checkpoint_cursor_ = {progress.start, {header.group, header.disk, progress.next_sector}};
      return;
    }
  }
}

void StoreState::apply_entries(const RecordHeader& header, ByteSpan payload) {
  std::optional<DoubtHint> hint;
  absl::InlinedVector<Entry, 16> entries(payload.size() / sizeof(Entry));
  std::ranges::copy(payload, std::as_writable_bytes(std::span(entries)).begin());
  if (header.type == RecordType::kEntries) {
    for (const Entry& entry : entries) {
      retain_replaced_entries({header.group, header.disk, header.session, entry});
    }
  } else if (!entries.empty() && entries.front().sector < entries.back().get_end()) {
    // The checkpoint restates the retained versions afterwards.
    retained_.erase({header.group, header.disk, entries.front().sector},
                    {header.group, header.disk, entries.back().get_end()});
  }
  index_.assign(header.group, header.disk, header.session, entries);
  for (const Entry& entry : entries) {
    if (entry.kind == EntryKind::kLost) {
      lost_entries_.push_back({header.group, header.disk, header.session, entry});
    }
    if (entry.is_torn()) {
      torn_ranges_.push_back({header.group, header.disk, entry.get_range()});
    }
    if (!entry.is_in_doubt) {
      continue;
    }
    if (hint && hint->version.sequence == entry.sequence && hint->end == entry.sector) {
      hint->end = entry.get_end();
      continue;
    }
    if (hint) {
      doubt_hints_[header.disk].insert(*hint);
    }
    hint = {{header.session, entry.sequence}, header.group, entry.sector, entry.get_end()};
  }
  if (hint) {
    doubt_hints_[header.disk].insert(*hint);
  }
}

void StoreState::retain_replaced_entries(const IndexedEntry& added) {
  const IndexKey start = added.get_start_key();
  const IndexKey end = added.get_end_key();
  if (!added.entry.is_in_doubt || !keeps_history_) {
    return retained_.erase(start, end);
  }
  const Version version = added.get_version();
  index_.visit(start, end, [&](const IndexedEntry& replaced) {
    if (replaced.get_version() > version) {
      retained_.erase(replaced.get_start_key(), replaced.get_end_key(),
                      [&](const IndexedEntry& other) { return other.get_version() >= version; });
    } else if (replaced.get_version() < version &&
               // A tombstone cannot be lost, so only a lost version needs to fall back to one.
               (replaced.entry.kind != EntryKind::kZero || added.entry.kind != EntryKind::kZero) &&
               replaced.entry.get_sector_count() <= kMaxFragmentBytes / kSectorBytes) {
      retained_.insert(replaced);
    }
    return true;
  });
}

void StoreState::apply_retained_entries(const RecordHeader& header, ByteSpan payload) {
  for (size_t offset = 0; offset < payload.size(); offset += sizeof(Entry)) {
    const IndexedEntry added{header.group, header.disk, header.session,
                             load_value<Entry>(payload, offset)};
    const Version version = added.get_version();
    retained_.erase(added.get_start_key(), added.get_end_key(),
                    [&](const IndexedEntry& other) { return other.get_version() == version; });
    if (added.entry.kind != EntryKind::kAbsent) {
      retained_.insert(added);
    }
    if (added.entry.is_in_doubt) {
      doubt_hints_[header.disk].insert(
          {version, header.group, added.entry.sector, added.entry.get_end()});
    }
  }
}

void StoreState::drop_history(DiskId disk) {
  retained_.erase({}, kIndexEnd, [&](const IndexedEntry& other) { return other.disk == disk; });
  if (const auto hints = doubt_hints_.find(disk); hints != doubt_hints_.end()) {
    for (const DoubtHint& hint : hints->second) {
      index_.update_in_doubt({hint.group, disk, hint.begin}, hint.end, hint.version,
                             [](Entry& entry) { entry.has_history = false; });
    }
  }
}

void StoreState::set_keeps_history(bool keeps_history) {
  if (std::exchange(keeps_history_, keeps_history) && !keeps_history) {
    retained_.erase({}, kIndexEnd);
    for (const auto& [disk, hints] : doubt_hints_) {
      drop_history(disk);
    }
  }
}

void StoreState::visit_all_versions(IndexKey start, IndexKey end,
                                    absl::FunctionRef<void(const IndexedEntry&)> visitor) const {
  const auto visit_entry = [&](const IndexedEntry& visited) {
    visitor(visited);
    return true;
  };
  index_.visit(start, end, visit_entry);
  retained_.visit(start, end, visit_entry);
}

absl::InlinedVector<IndexedEntry, 2> StoreState::find_references(const IndexedEntry& source,
                                                                 uint64_t begin,
                                                                 uint64_t end) const {
  absl::InlinedVector<IndexedEntry, 2> references;
  visit_all_versions(
      {source.group, source.disk, begin}, {source.group, source.disk, end},
      [&](const IndexedEntry& visited) {
        if (visited.entry.has_data() && visited.entry.get_block() == source.entry.get_block()) {
          references.push_back(visited);
        }
      });
  return references;
}

void StoreState::apply_label_chunk(ByteSpan payload) {
  const auto chunk = load_value<LabelChunkHeader>(payload);
  const ByteSpan bytes = payload.subspan(sizeof(chunk));
  partial_label_.resize(chunk.offset);
  partial_label_.append(reinterpret_cast<const char*>(bytes.data()), bytes.size());
  if (partial_label_.size() == chunk.label_bytes) {
    label_ = std::exchange(partial_label_, {});
  }
}

void StoreState::raise_fence(DiskId disk, Session session) {
  Session& fence = fences_[disk];
  fence = std::max(fence, session);
  // No watermark removes the hints of an ended session, so remove the overwritten ones here.
  if (auto hints = doubt_hints_.find(disk); hints != doubt_hints_.end()) {
    absl::erase_if(hints->second, [&](const DoubtHint& hint) {
      std::vector<GroupRange> ranges;
      collect_in_doubt(disk, hint, ranges);
      return ranges.empty() && hint.version.session < fence;
    });
  }
}

bool StoreState::advance_watermark(DiskId disk, Version watermark) {
  auto position = doubt_hints_.find(disk);
  if (position == doubt_hints_.end()) {
    return false;
  }
  auto& hints = position->second;
  bool has_changed = false;
  auto hint = hints.lower_bound(DoubtHint{{watermark.session, 0}, 0, 0, 0});
  for (; hint != hints.end() && hint->version < watermark; hint = hints.erase(hint)) {
    const IndexKey start{hint->group, disk, hint->begin};
    // The sectors from `start` that have the hint's version in the index.
    uint64_t current_end = hint->begin;
    index_.update_in_doubt(start, hint->end, hint->version, [&](Entry& entry) {
      entry.confirm();
      retained_.erase({start.group, disk, entry.sector}, {start.group, disk, entry.get_end()});
      current_end = entry.sector <= current_end ? entry.get_end() : current_end;
      has_changed = true;
    });
    has_changed |= retained_.confirm({start.group, disk, current_end},
                                     {start.group, disk, hint->end}, hint->version);
  }
  return has_changed;
}

void StoreState::remove_doubt_hints(DiskId disk, Version end,
                                    absl::FunctionRef<bool(Version, const StoredRange&)> confirm) {
  const auto position = doubt_hints_.find(disk);
  if (position == doubt_hints_.end()) {
    return;
  }
  auto& hints = position->second;
  const std::vector<DoubtHint> candidates(hints.lower_bound(DoubtHint{{end.session, 0}, 0, 0, 0}),
                                          hints.lower_bound(DoubtHint{end, 0, 0, 0}));
  for (const DoubtHint& hint : std::views::reverse(candidates)) {
    const ByteRange range{hint.begin * kSectorBytes, (hint.end - hint.begin) * kSectorBytes};
    if (confirm(hint.version, {hint.group, disk, range})) {
      hints.erase(hint);
    }
  }
}

void StoreState::collect_in_doubt(DiskId disk, const DoubtHint& hint,
                                  std::vector<GroupRange>& ranges) const {
  index_.visit({hint.group, disk, hint.begin}, {hint.group, disk, hint.end},
               [&](const IndexedEntry& visited) {
                 if (visited.entry.is_in_doubt && visited.get_version() == hint.version) {
                   ranges.push_back({hint.group, visited.entry.get_range()});
                 }
                 return true;
               });
}

std::vector<GroupRange> StoreState::list_in_doubt(DiskId disk, Session session) const {
  auto hints = doubt_hints_.find(disk);
  if (hints == doubt_hints_.end()) {
    return {};
  }
  std::vector<GroupRange> ranges;
  for (const DoubtHint& hint : hints->second) {
    if (hint.version.session < session) {
      collect_in_doubt(disk, hint, ranges);
    }
  }
  std::ranges::sort(ranges, {},
                    [](const GroupRange& part) { return std::pair(part.group, part.range); });
  std::vector<GroupRange> merged;
  for (const GroupRange& part : ranges) {
    if (merged.empty() || merged.back().group != part.group ||
        merged.back().range.end() < part.range.offset) {
      merged.push_back(part);
    } else {
      ByteRange& last = merged.back().range;
      last.length = std::max(last.end(), part.range.end()) - last.offset;
    }
  }
  return merged;
}

std::optional<IndexedEntry> StoreState::take_lost_entry() {
  if (lost_entries_.empty()) {
    return std::nullopt;
  }
  const IndexedEntry entry = lost_entries_.front();
  lost_entries_.pop_front();
  return entry;
}

uint64_t StoreState::get_max_checkpoint_bytes() const {
  return index_.get_entry_count() * kMaxEntryLogBytes + fences_.size() * sizeof(RecordHeader) +
         label_.size();
}

}  // namespace flowdisk::store
