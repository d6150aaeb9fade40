// Formats blank storage, or rebuilds the state from the log.
#pragma once

#include <memory>

#include "runtime/event_loop.h"
#include "runtime/storage.h"
#include "store/commit_log.h"
#include "store/store_state.h"

namespace flowdisk::store {

struct RecoveredStore {
  std::unique_ptr<StoreState> state;
  LogState log;
  /// The first mutations of the store, which replace the failed blocks of its last commit. The log
  /// has no seal unless this is empty.
  std::vector<IndexedEntry> corrections;
  /// Null without `OpenPolicy::defers_writes`. Makes the writes that must precede the first commit.
  Callback<void(CompletionCallback)> write_repairs;
  /// Those of the writes of `write_repairs` that may hold blocks.
  std::vector<StoredPages> restored_pages;
  /// See `BlockStore::get_covered_state`. No value without `OpenPolicy::defers_writes`.
  std::optional<BlockStore::CoveredState> covered_state;
};

/// Writes nothing to storage that it refuses. The recovered state is durable.
void recover_store(EventLoop& loop, Storage& storage, OpenPolicy policy,
                   Callback<void(Result<RecoveredStore>)> on_done);

}  // namespace flowdisk::store
