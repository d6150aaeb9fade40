// Rewrites the whole state into the log, so that replay can start there.
#pragma once

#include "store/block_store.h"
#include "store/commit_log.h"
#include "store/store_state.h"

namespace flowdisk::store {

/// A checkpoint is ordinary records between the clients' records. Each restates part of the state
/// as of its position in the log, so it needs no snapshot and no separate recovery path.
class Checkpointer {
 public:
  /// Resumes the checkpoint that a crash interrupted. Restarting it would let repeated crashes
  /// exhaust the free segments.
  Checkpointer(StoreState& state, CommitLog& log);

  bool is_active() const { return phase_ != Phase::kIdle; }
  bool can_step() const { return phase_ != Phase::kPublishing; }
  /// Starts a checkpoint or continues the active one. Requires `can_step()`.
  void run_step(Callback<void(MaintenanceCost)> on_done);
  /// Returns the sequence of the active checkpoint's first commit.
  uint64_t get_start_sequence() const { return cursor_.start.sequence; }
  uint64_t get_completed_count() const { return completed_count_; }

 private:
  enum class Phase : uint8_t { kIdle, kFences, kEntries, kPublishing };

  /// These return the appended bytes, and advance `phase_` at the end of their part.
  uint64_t append_fences();
  uint64_t append_entries();

  StoreState& state_;
  CommitLog& log_;
  Phase phase_ = Phase::kIdle;
  CheckpointCursor cursor_;
  DiskId next_fence_ = 0;
  uint64_t completed_count_ = 0;
};

}  // namespace flowdisk::store
