#include "store/index/run_entry.h"

#include <algorithm>
#include <tuple>

namespace flowdisk::store {
namespace {

using SortKey = std::tuple<uint64_t, uint64_t, uint64_t>;

template <typename Projection>
void sort_unless_sorted(std::span<RunEntry> entries, Projection projection) {
  if (!std::ranges::is_sorted(entries, {}, projection)) {
    std::ranges::sort(entries, {}, projection);
  }
}

SortKey get_layer_order(const RunEntry& source) {
  return {source.partition, source.layer, uint64_t{source.entry.sector}};
}

}  // namespace

void sort_by_layer(std::span<RunEntry> entries) {
  sort_unless_sorted(entries, [](const RunEntry& source) { return get_layer_order(source); });
}

void sort_by_sector(std::span<RunEntry> entries) {
  sort_unless_sorted(entries, [](const RunEntry& source) {
    return SortKey(source.partition, uint64_t{source.entry.sector}, source.layer);
  });
}

bool covers_query(std::span<const RunEntry> entries, const RunQuery& query) {
  uint64_t sector = query.begin;
  for (const RunEntry& source : entries) {
    sector = source.entry.sector <= sector ? std::max(sector, source.entry.get_end()) : sector;
  }
  return sector >= query.end;
}

void add_older_entries(RunEntries& newer, std::span<const RunEntry> older, RunEntries& scratch) {
  if (newer.empty() || older.empty()) {
    return append_entries(newer, older);
  }
  scratch.resize(0);
  auto next = newer.begin();
  for (const RunEntry& source : older) {
    const auto has_same_layer = [&](const RunEntry& other) {
      return other.partition == source.partition && other.layer == source.layer;
    };
    const uint64_t end = source.entry.get_end();
    for (uint64_t sector = source.entry.sector; sector < end;) {
      while (next != newer.end() &&
             get_layer_order(*next) <= SortKey(source.partition, source.layer, sector)) {
        scratch.push_back(*next++);
      }
      if (next != newer.begin() && has_same_layer(next[-1]) && next[-1].entry.get_end() > sector) {
        sector = next[-1].entry.get_end();
        continue;
      }
      const uint64_t gap_end =
          next != newer.end() && has_same_layer(*next) ? next->entry.sector : end;
      scratch.push_back(source);
      if (sector != source.entry.sector || gap_end < end) {
        scratch.back().entry = source.entry.clip(sector, gap_end);
      }
      sector = gap_end;
    }
  }
  append_entries(scratch, {next, newer.end()});
  newer.swap(scratch);
}

}  // namespace flowdisk::store
