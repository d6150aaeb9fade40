// Decides `ENOSPC` before a write gets its sequence. While a member of a group is full, only
// requests that take no more space pass: overwrites of data that no snapshot holds, and zeroes over
// data. A write cannot be refused later, so the gate also bounds the writes in flight to a server
// with little space. The writes of a disk with reserved space are exempt from both.
#pragma once

#include <deque>
#include <map>

#include "replication/replicator.h"

namespace flowdisk {

class SpaceGate {
 public:
  /// `on_failure` completes a fragment later, outside the call.
  SpaceGate(const PoolView& pool, SessionOptions& options, Replicator& replicator,
            AllocationMap& allocation_map, Callback<void(Fragment, IoResult)> on_failure)
      : pool_(pool),
        options_(options),
        replicator_(replicator),
        allocation_map_(allocation_map),
        on_failure_(std::move(on_failure)) {}

  /// Keeps the order of each group's writes.
  void submit(Fragment fragment);
  bool is_idle() const { return queues_.empty(); }
  /// Fails the fragments that wait here.
  void fail_fragments(IoResult result);

 private:
  bool is_group_full(GroupId group) const;
  bool has_credit(const Fragment& write) const;
  /// Passes on or fails `fragment` and returns true, or arranges a later `resume_group`.
  /// `is_queried` says that its query has just been answered.
  bool try_resolve(Fragment& fragment, bool is_queried = false);
  void start_query(const Fragment& fragment, uint64_t offset);
  void resume_group(GroupId group, bool is_queried = false);
  void retry_writes();

  const PoolView& pool_;
  SessionOptions& options_;
  Replicator& replicator_;
  AllocationMap& allocation_map_;
  Callback<void(Fragment, IoResult)> on_failure_;
  std::map<GroupId, std::deque<Fragment>> queues_;
  /// The groups whose first fragment waits for credit. That of any other has a query in flight.
  std::vector<GroupId> groups_without_credit_;
  Timer retry_timer_{pool_.loop, [this] { retry_writes(); }};
};

}  // namespace flowdisk
