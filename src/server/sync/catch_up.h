// Chooses the keys that a member compares with its source: with a cursor into the source's journal
// the changed ranges, and otherwise the whole group. See journal/catch-up-journal.md.
#pragma once

#include <deque>
#include <list>
#include <memory>
#include <optional>

#include "server/sync/group_sync.h"
#include "server/sync/journal_cursor.h"

namespace flowdisk {

class CatchUp {
 public:
  CatchUp(const ServerContext& context, PeerLinks& links, SyncPlan plan,
          std::shared_ptr<const FenceSnapshot> fences, GroupSync::Callbacks callbacks);

 private:
  struct KeyInterval {
    ExtentKey start;
    ExtentKey end;
  };

  void request_changes(ExtentKey start);
  void handle_changes(ExtentKey start, const pb::SyncReply& reply);
  void queue_range(DiskId disk, ByteRange plain_range);
  void queue_whole_group();
  void start_syncs();
  void start_sync(KeyInterval keys);
  void finish(bool is_complete);

  const ServerContext context_;
  PeerLinks& links_;
  const SyncPlan plan_;
  const std::shared_ptr<const FenceSnapshot> fences_;
  GroupSync::Callbacks callbacks_;
  const JournalCursor cursor_;
  /// Where the next list of changes starts. No value during a request, and after the last list.
  std::optional<ExtentKey> next_change_key_;
  bool is_listing_ = false;
  std::deque<KeyInterval> waiting_intervals_;
  std::list<std::optional<GroupSync>> syncs_;
  uint64_t running_units_ = 0;
  /// A lost write needs a witness that is down. Everything else is still copied.
  bool is_waiting_for_witness_ = false;
  Lifetime lifetime_;
};

}  // namespace flowdisk
