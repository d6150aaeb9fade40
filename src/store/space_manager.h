// Space accounting, and the policy for block placement, checkpoints and other maintenance.
#pragma once

#include "store/block_store.h"
#include "store/checkpointer.h"
#include "store/compactor.h"
#include "store/drop_collector.h"
#include "store/page_survey.h"

namespace flowdisk::store {

class SpaceManager {
 public:
  SpaceManager(StoreState& state, CommitLog& log, BlockIo& block_io, IndexOptions options);

  SpaceUsage get_space_usage() const;
  bool can_accept(ExtentKind kind) const;
  bool can_accept_overwrite() const;
  /// Returns true if the retained versions exceed the room that the live data leaves them.
  bool has_excess_history() const;
  Placement choose_placement() const;
  /// Makes a later checkpoint migrate the store to format 2. An empty store needs no step for that.
  void permit_migration();
  MaintenanceNeed get_maintenance_need() const;
  void run_maintenance_step(Callback<void(MaintenanceCost)> on_done);

 private:
  /// They take turns.
  enum class Job : uint8_t { kCheckpoint, kCompaction, kMerge, kDropCollection, kSurvey, kCount };

  bool can_step(Job job) const;
  void run_step(Job job, Callback<void(MaintenanceCost)> on_done);
  bool is_survey_urgent() const;
  /// Returns true if writes must wait, so that the memtable, the replay and searches stay bounded.
  bool is_index_behind() const;
  bool should_migrate() const;
  bool should_move_run() const;
  /// Returns an upper bound on the record bytes of a checkpoint of format 1, without the retained
  /// versions.
  uint64_t get_max_checkpoint_bytes() const;
  /// Returns the free segments that clients may use; negative once the reserve is in use.
  int64_t get_spare_segments() const;
  bool is_space_low() const { return get_spare_segments() <= 2 * urgent_segments_; }
  bool has_excess_garbage() const;
  uint64_t get_retained_checkpoint_bytes() const {
    return state_.get_retained().get_entry_count() * kMaxRetainedEntryLogBytes;
  }
  uint64_t get_checkpoint_interval() const;
  /// Returns the time that replaying the log since the checkpoint takes, in bytes of sequential
  /// reads.
  uint64_t get_replay_cost() const;
  bool can_step_checkpoint() const;
  bool should_start_round() const;
  /// Changes whenever a search for victims could have a new result.
  uint64_t get_victim_generation() const;

  StoreState& state_;
  CommitLog& log_;
  Checkpointer checkpointer_;
  Compactor compactor_;
  DropCollector drop_collector_;
  PageSurvey survey_;
  const uint64_t max_interval_bytes_;
  const uint64_t segment_bytes_;
  const uint64_t storage_bytes_;
  /// The bytes of a segment that a sequence of full commits is sure to fill.
  const uint64_t segment_payload_bytes_;
  const uint64_t payload_bytes_;
  const int64_t urgent_segments_;
  /// The generation in which the last search found no victim.
  std::optional<uint64_t> exhausted_generation_;
  Job last_job_ = Job::kSurvey;
  bool permits_migration_ = false;
};

}  // namespace flowdisk::store
