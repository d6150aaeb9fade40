#include "store/torn_commit.h"

namespace flowdisk::store {

TornCommit::TornCommit(const StoreState& state, const std::vector<IndexedEntry>& failed_entries,
                       uint64_t next_offset) {
  const ByteRange unwritten_log{next_offset,
                                state.get_segments().get_geometry().get_room(next_offset)};
  for (const IndexedEntry& source : failed_entries) {
    FailedEntry& failed = failed_entries_.emplace_back(source);
    state.visit_all_versions(
        source.get_start_key(), source.get_end_key(), [&](const IndexedEntry& visited) {
          if (visited.get_version() == source.get_version() &&
              !(visited.entry.has_data() && visited.entry.get_block().overlaps(unwritten_log))) {
            failed.previous_entries.push_back(visited.entry);
          }
        });
  }
}

std::vector<IndexedEntry> TornCommit::list_corrections(const StoreState& state) const {
  std::vector<IndexedEntry> corrections;
  for (const FailedEntry& failed : failed_entries_) {
    const Entry& source = failed.source.entry;
    for (IndexedEntry current :
         state.find_references(failed.source, source.sector, source.get_end())) {
      const Entry reference = current.entry;
      current.entry = reference.create_lost_marker(/*is_torn=*/reference.is_in_doubt);
      corrections.push_back(current);
      for (const Entry& previous : failed.previous_entries) {
        if (previous.get_range().overlaps(reference.get_range())) {
          current.entry = previous.clip(reference.sector, reference.get_end());
          current.entry.is_in_doubt = reference.is_in_doubt;
          current.entry.has_history = reference.has_history;
          corrections.push_back(current);
        }
      }
    }
  }
  return corrections;
}

}  // namespace flowdisk::store
