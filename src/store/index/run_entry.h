// The index's entries as the memtables and the sorted runs hold them.
#pragma once

#include <absl/container/inlined_vector.h>

#include <compare>
#include <limits>
#include <span>

#include "store/format.h"

namespace flowdisk::store {

/// Names the entries of one disk in one group. It is never reused, so a dropped disk's entries can
/// stay in the runs beside those of its successor.
using PartitionId = uint64_t;

struct RunKey {
  PartitionId partition = 0;
  uint64_t sector = 0;

  auto operator<=>(const RunKey&) const = default;
};

inline constexpr RunKey kRunEnd{std::numeric_limits<PartitionId>::max(), 0};

/// The layers from `first` to `last`, inclusive.
struct LayerInterval {
  LayerId first = 0;
  LayerId last = kMaxLayer;

  bool contains(LayerId layer) const { return first <= layer && layer <= last; }
  bool contains(const LayerInterval& other) const {
    return first <= other.first && other.last <= last;
  }
  bool overlaps(const LayerInterval& other) const {
    return first <= other.last && other.first <= last;
  }
};

/// Entries of one partition and layer are disjoint within one memtable or run. An entry hides its
/// sectors of that layer in the older ones, which is the only effect of `EntryKind::kAbsent`.
struct RunEntry {
  PartitionId partition = 0;
  LayerId layer = 0;
  Session session;
  Entry entry;

  RunKey get_start() const { return {partition, entry.sector}; }
  RunKey get_end() const { return {partition, entry.get_end()}; }
  bool is_removal() const { return entry.kind == EntryKind::kAbsent; }
};

/// The blocks of a fragment need no allocation. Unlike `clear`, `resize(0)` keeps its storage.
using RunEntries = absl::InlinedVector<RunEntry, count_units(kMaxFragmentBytes)>;

/// Counts the entries of one fragment, which share their sequence, as one extent.
class ExtentCounter {
 public:
  /// Returns true if `entry` starts an extent.
  bool add_entry(const Entry& entry) {
    const bool is_start = count_ == 0 || entry.sequence != sequence_ || entry.sector != end_ ||
                          entry.get_end() - start_ > kMaxFragmentBytes / kSectorBytes;
    count_ += is_start ? 1 : 0;
    start_ = is_start ? entry.sector : start_;
    end_ = entry.get_end();
    sequence_ = entry.sequence;
    return is_start;
  }
  size_t get_count() const { return count_; }

 private:
  size_t count_ = 0;
  uint64_t start_ = 0;
  uint64_t end_ = 0;
  uint64_t sequence_ = 0;
};

/// The sectors from `begin` to `end` of one partition.
struct RunQuery {
  PartitionId partition = 0;
  uint64_t begin = 0;
  uint64_t end = 0;
  LayerInterval layers;
  /// A search may lower `end` as far as this, to avoid a device read or to keep to
  /// `max_count` extents.
  uint64_t min_end = kSectorLimit;
  size_t max_count = std::numeric_limits<size_t>::max();

  bool overlaps(const RunEntry& candidate) const {
    return candidate.partition == partition && candidate.entry.sector < end &&
           candidate.entry.get_end() > begin && layers.contains(candidate.layer);
  }
  /// Ends the query at `sector`, and returns true, if `min_end` allows that.
  bool try_end_at(uint64_t sector) {
    end = sector >= min_end ? std::min(end, sector) : end;
    return sector >= min_end;
  }
};

/// *Layer order* is by partition, layer and sector.
void sort_by_layer(std::span<RunEntry> entries);
/// *Sector order* is by partition, sector and layer.
void sort_by_sector(std::span<RunEntry> entries);

/// `RunEntries::insert` takes about 100 instructions more.
inline void append_entries(RunEntries& entries, std::span<const RunEntry> added) {
  for (const RunEntry& source : added) {
    entries.push_back(source);
  }
}

template <typename Predicate>
void erase_entries(RunEntries& entries, Predicate predicate) {
  entries.erase(std::remove_if(entries.begin(), entries.end(), predicate), entries.end());
}

/// Returns true if `entries`, which are ascending and of one layer, cover the sectors of `query`.
bool covers_query(std::span<const RunEntry> entries, const RunQuery& query);

/// Adds to `newer` the parts of `older` that it does not hide. Both are in layer order, and so is
/// the result. `scratch` only saves allocations.
void add_older_entries(RunEntries& newer, std::span<const RunEntry> older, RunEntries& scratch);

}  // namespace flowdisk::store
