// A last commit whose blocks fail their checksums was torn by a crash, or was acknowledged and
// damaged afterwards. The store cannot tell which, so it applies the commit, and marks those blocks
// as lost.
#pragma once

#include <vector>

#include "store/store_state.h"

namespace flowdisk::store {

class TornCommit {
 public:
  /// `state` is the state before the commit, whose successor will be written at `next_offset`.
  TornCommit(const StoreState& state, const std::vector<IndexedEntry>& failed_entries,
             uint64_t next_offset);

  /// Returns the entries, in log order, that replace every reference to a failed block. `state` is
  /// the state after the commit.
  std::vector<IndexedEntry> list_corrections(const StoreState& state) const;

 private:
  struct FailedEntry {
    IndexedEntry source;
    /// Where the same version was before the commit, which then only moved or repaired it.
    std::vector<Entry> previous_entries;
  };

  std::vector<FailedEntry> failed_entries_;
};

}  // namespace flowdisk::store
