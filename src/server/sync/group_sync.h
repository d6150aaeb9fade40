// Brings this server's copy of one group up to date with one source, within one group epoch. With a
// cursor into the source's journal it compares the changed ranges, and otherwise the whole group.
#pragma once

#include <deque>
#include <list>
#include <memory>
#include <optional>

#include "server/sync/change_journal.h"
#include "server/sync/range_sync.h"

namespace flowdisk {

class GroupSync {
 public:
  struct Callbacks {
    RangeSync::ProgressCallback on_progress;
    /// Gets true if the copy is complete and durable, and false if it cannot become so now. May
    /// destroy the synchronization.
    Callback<void(bool)> on_done;
    /// Returns how many synchronizations share this server's copies in progress.
    Callback<uint64_t()> count_syncs;
  };

  GroupSync(const ServerContext& context, PeerLinks& links, SyncPlan plan,
            std::shared_ptr<const FenceSnapshot> fences, Callbacks callbacks);

 private:
  void request_changes(ExtentKey start);
  void handle_changes(ExtentKey start, const pb::SyncReply& reply);
  /// This server's writes in doubt may be on no other server.
  void queue_in_doubt_ranges();
  void queue_whole_group();
  uint64_t get_max_units();
  void start_ranges();
  void start_range(const KeyRange& range);
  void finish(bool is_complete) { std::exchange(callbacks_.on_done, nullptr)(is_complete); }

  const ServerContext context_;
  PeerLinks& links_;
  const SyncPlan plan_;
  const std::shared_ptr<const FenceSnapshot> fences_;
  Callbacks callbacks_;
  const JournalCursor cursor_;
  /// Where the next list of changes starts. No value during a request, and after the last list.
  std::optional<ExtentKey> next_change_key_;
  bool is_listing_ = false;
  std::deque<KeyRange> waiting_ranges_;
  std::list<std::optional<RangeSync>> range_syncs_;
  uint64_t running_units_ = 0;
  /// A lost write needs a witness that is down. Everything else is still copied.
  bool is_waiting_for_witness_ = false;
  Timer step_timer_{context_.loop, [this] { start_ranges(); }};
  Lifetime lifetime_;
};

}  // namespace flowdisk
