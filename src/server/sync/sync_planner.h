// Makes this server's store follow the map: copies fences, prepares merges, schedules the
// synchronization of each incomplete membership, and commits the starts and ends of merges.
#pragma once

#include <absl/container/btree_set.h>

#include <map>
#include <memory>
#include <optional>

#include "server/health/peer_monitor.h"
#include "server/repair/rollback_repair.h"
#include "server/sync/catch_up.h"
#include "server/sync/cursor_keeper.h"
#include "server/sync/dispute_check.h"
#include "server/sync/dispute_finder.h"
#include "server/sync/fence_transfer.h"
#include "server/sync/range_replacer.h"
#include "server/sync/sync_plan.h"

namespace flowdisk {

class SyncPlanner {
 public:
  /// `on_finished` runs when `list_finished_groups` has grown, and `on_fences` when the sources of
  /// a group have sent their fences.
  SyncPlanner(const ServerContext& context, PeerMonitor& monitor, Task on_finished,
              Callback<void(GroupId)> on_fences);

  /// Returns true if this incomplete member may accept the group's requests.
  bool has_copied_fences(GroupId group) const;
  /// Lists the groups in which only the promotion of this server is left.
  std::vector<GroupId> list_finished_groups() const;
  uint64_t get_copied_bytes() const { return copied_bytes_; }
  uint64_t estimate_remaining_bytes() const;
  /// Returns by how much the source's copy of `group` was larger than the local one is, or 0 while
  /// a leave defers the copy.
  uint64_t estimate_missing_bytes(GroupId group) const;
  /// Returns by how much the local copy of `group` exceeds the source's, or all of it while that is
  /// unknown.
  uint64_t estimate_outdated_bytes(GroupId group) const;
  /// Permits the copies that wait because they would exceed the data limit. Call it when none of
  /// the present groups can move away.
  void approve_copies();
  void handle_map();

 private:
  struct SourceState {
    std::shared_ptr<const FenceSnapshot> fences;
    uint64_t group_bytes = 0;
  };
  /// The execution of one `MemberPlan`.
  struct Progress {
    std::unique_ptr<DisputeFinder> finder;
    std::unique_ptr<DisputeCheck> dispute_check;
    std::unique_ptr<CatchUp> sync;
    std::unique_ptr<RangeReplacer> resolver;
    /// Runs beside the other steps.
    std::unique_ptr<RangeReplacer> cleaner;
    bool is_clean = false;
    /// Of the source to copy from next.
    size_t source_index = 0;
    /// Only the commit to the map is left.
    bool is_done = false;
    Time retry_time;
  };
  /// One incomplete membership.
  struct Entry {
    Epoch join_epoch = 0;
    bool has_copied_fences = false;
    MemberPlan plan;
    /// The sources of `plan` that have sent their fences.
    std::map<ServerId, SourceState> sources;
    Progress progress;
    uint64_t source_bytes = 0;
    uint64_t remaining_bytes = 0;
    bool is_approved = false;
  };

  void update_entry(GroupId group, const pb::Member& member);
  void schedule_work();
  void request_fences();
  void handle_fences(ServerId source, const FenceSummary& summary, const pb::SyncReply& reply);
  void add_source(GroupId group, Entry& entry, ServerId source, SourceState state);
  /// Replaces the in-doubt writes of superseded sessions first, so that a failure during a long
  /// catch-up finds no dispute.
  void start_cleaners();
  void start_steps();
  /// Returns true if the home groups will exceed the data limit once they are copied.
  bool will_exceed_data_limit() const;
  /// Returns true if `entry` has a step to start now.
  bool check_next_step(const Entry& entry);
  /// Returns true while the merge is delayed. Its servers may have restarted without their last
  /// writes, so the return of an evicted copy that still answers is safer.
  bool wait_for_evicted_copy(GroupId group);
  void start_finder(GroupId group, Entry& entry);
  void start_sync(Entry& entry);
  /// Gives the disputed sectors of a merge the arbiters' state. A later synchronization would
  /// bring the disputed writes back.
  void start_last_step(GroupId group, Entry& entry);
  void finish_plan(GroupId group, Entry& entry);
  bool may_have_disputes(GroupId group, Progress& progress);
  void propose_changes();
  std::optional<pb::ClusterMap> compute_next_map();

  const ServerContext context_;
  PeerMonitor& monitor_;
  Task on_finished_;
  Callback<void(GroupId)> on_fences_;
  RollbackRepair rollback_repair_{context_, monitor_.get_links()};
  CursorKeeper cursor_keeper_{context_, monitor_.get_links()};
  std::map<GroupId, Entry> entries_;
  /// The end of each group's wait. It stays until the group has two complete copies, so that a
  /// server that rejoins and fails again delays the merge only once.
  std::map<GroupId, Time> merge_deadlines_;
  absl::btree_set<ServerId> sources_with_fence_request_;
  bool is_proposing_ = false;
  uint64_t copied_bytes_ = 0;
  Timer work_timer_{context_.loop, [this] { schedule_work(); }};
  Timer proposal_timer_{context_.loop, [this] { propose_changes(); }};
};

}  // namespace flowdisk
