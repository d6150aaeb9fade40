// Decides `ENOSPC` before a write gets its sequence. While a member of a group is full, only
// requests that take no more space pass: overwrites, and zeroes over data.
#pragma once

#include <deque>
#include <map>

#include "replication/replicator.h"

namespace flowdisk {

class SpaceGate {
 public:
  /// `on_failure` completes a fragment later, outside the call.
  SpaceGate(const PoolView& pool, Replicator& replicator, const AllocationMap& allocation_map,
            Callback<void(Fragment, IoResult)> on_failure)
      : pool_(pool),
        replicator_(replicator),
        allocation_map_(allocation_map),
        on_failure_(std::move(on_failure)) {}

  /// Keeps the order of each group's writes. The replicator is not idle while one waits here.
  void submit(Fragment fragment);

 private:
  bool is_group_full(GroupId group) const;
  /// Passes on or fails `fragment` and returns true, or starts the query that it needs first.
  bool try_resolve(Fragment& fragment);
  void start_query(const Fragment& fragment, uint64_t offset);
  void resume_group(GroupId group, IoResult query_result);

  const PoolView& pool_;
  Replicator& replicator_;
  const AllocationMap& allocation_map_;
  Callback<void(Fragment, IoResult)> on_failure_;
  /// The first fragment of each queue has a query in flight.
  std::map<GroupId, std::deque<Fragment>> queues_;
};

}  // namespace flowdisk
