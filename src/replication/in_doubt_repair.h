// Settles the ranges that an earlier session left in doubt: reads each from a complete member, as
// of its layer, and writes it to that layer on all members under the new session.
#pragma once

#include <deque>
#include <map>

#include "replication/deferred_repair.h"

namespace flowdisk {

class InDoubtRepair {
 public:
  /// `on_repaired` may run inside `repair_group`. By then, `deferred` has the unreadable sectors.
  InDoubtRepair(const PoolView& pool, Replicator& replicator, DeferredRepair& deferred,
                Callback<void(GroupId)> on_repaired)
      : pool_(pool),
        replicator_(replicator),
        deferred_(deferred),
        on_repaired_(std::move(on_repaired)) {}

  /// `ranges` are layered and disjoint.
  void repair_group(GroupId group, const std::vector<ByteRange>& ranges);
  /// Writes `data`, or zeros if it is empty, to the layered `range` as a part of the group's
  /// repair.
  void rewrite_range(GroupId group, ByteRange range, Buffer data);

 private:
  struct Step {
    Operation operation;
    /// Layered, like `allocated_ranges`.
    Striping::Location location;
    Buffer data;
    /// For a block status: the members to ask, last first, and what all earlier ones have
    /// allocated.
    std::vector<ServerId> servers;
    std::vector<ByteRange> allocated_ranges;
  };

  void add_step(Operation operation, GroupId group, ByteRange range, Buffer data = {});
  void add_step(Step step);
  void add_reads(GroupId group, ByteRange range, uint64_t read_bytes);
  void start_steps();
  void finish_step(Step step, IoResult result, Buffer data);
  void finish_block_status(Step step, const Buffer& data);

  const PoolView& pool_;
  Replicator& replicator_;
  DeferredRepair& deferred_;
  Callback<void(GroupId)> on_repaired_;
  std::deque<Step> steps_;
  /// The queued and running steps of each group.
  std::map<GroupId, size_t> step_counts_;
  int running_count_ = 0;
};

}  // namespace flowdisk
