#include "replication/space_gate.h"

#include <algorithm>

#include "replication/write_padding.h"

namespace flowdisk {
namespace {

constexpr Duration kCreditRetryDelay = 1ms;

}  // namespace

void SpaceGate::submit(Fragment fragment) {
  const GroupId group = fragment.location.group;
  if (!changes_data(fragment.operation)) {
    replicator_.submit(std::move(fragment));
  } else if (queues_.contains(group) || !try_resolve(fragment)) {
    queues_[group].push_back(std::move(fragment));
    allocation_map_.hold_group(group);
  }
}

bool SpaceGate::is_group_full(GroupId group) const {
  return std::ranges::any_of(pool_.map->groups(group).members(), [&](const pb::Member& member) {
    return pool_.links[member.server()]->get_state().is_full;
  });
}

// As with any credit, due and overdue fragments need none.
bool SpaceGate::has_credit(const Fragment& write) const {
  return (write.flags & kIoFlagOverdue) != 0 ||
         std::ranges::all_of(pool_.map->groups(write.location.group).members(),
                             [&](const pb::Member& member) {
                               return replicator_.get_outstanding_units(member.server()) <=
                                      pool_.links[member.server()]->get_state().load.credit_units;
                             }) ||
         write.schedule.deadline.value_or(Time::max()) <= pool_.loop.now();
}

bool SpaceGate::try_resolve(Fragment& fragment) {
  const auto [group, range] = fragment.location;
  const bool is_write = fragment.operation == Operation::kWrite;
  if (!is_group_full(group) || (!is_write && pool_.map->groups(group).needs_tombstones())) {
    if (is_write && !has_credit(fragment)) {
      groups_without_credit_.push_back(group);
      retry_timer_.start_no_later_than(pool_.loop.now() + kCreditRetryDelay);
      return false;
    }
    replicator_.submit(std::move(fragment));
    return true;
  }
  // The first offset at which the fragment would change the allocation.
  uint64_t offset = range.offset;
  if (const AllocationMap::Run run = allocation_map_.find_run(group, offset);
      run.state == (is_write ? RangeState::kData : RangeState::kHole)) {
    offset = run.end;
  }
  const bool changes_allocation = offset < range.end();
  if (changes_allocation && allocation_map_.find_run(group, offset).state == RangeState::kUnknown) {
    start_query(fragment, offset);
    return false;
  }
  if (is_write && changes_allocation) {
    on_failure_(std::move(fragment), IoResult::kNoSpace);
    return true;
  }
  if (is_write) {
    return try_submit_overwrite(fragment);
  }
  if (!changes_allocation) {
    // A backfilling member would store a tombstone. A block status only confirms the ownership.
    fragment.operation = Operation::kBlockStatus;
    fragment.location.range.length = kSectorBytes;
  }
  replicator_.submit(std::move(fragment));
  return true;
}

bool SpaceGate::try_submit_overwrite(Fragment& write) {
  const GroupId group = write.location.group;
  const ByteRange aligned = align_range(write.location.range);
  // The copies of a sector in doubt may differ, and only its repair may choose one.
  const bool may_be_in_doubt =
      allocation_map_.is_group_repairing(group) || deferred_repair_.overlaps({group, aligned});
  const std::optional<ByteRange> range =
      may_be_in_doubt ? write.location.range : find_padded_range(allocation_map_, write.location);
  if (!range) {
    start_query(write, aligned.offset);
    return false;
  }
  if (*range == write.location.range) {
    replicator_.submit(std::move(write));
    return true;
  }
  std::vector<PendingWrite> pending_writes = replicator_.list_pending_writes({group, *range});
  if (std::ranges::any_of(pending_writes, [&](const PendingWrite& pending) {
        return pending.range.offset <= range->offset && pending.range.end() >= range->end();
      })) {
    submit_writes(pad_write(std::move(write), *range, {}, pending_writes));
    return true;
  }
  start_padding_read(write, *range, std::move(pending_writes));
  return false;
}

// The group's later writes wait in its queue, so only `pending_writes` can change `range`
// meanwhile.
void SpaceGate::start_padding_read(const Fragment& write, ByteRange range,
                                   std::vector<PendingWrite> pending_writes) {
  const GroupId group = write.location.group;
  Fragment read{.location = {group, range},
                .schedule = write.schedule,
                .weight = write.weight,
                .flags = write.flags};
  read.on_done = [this, group, range, pending_writes = std::move(pending_writes),
                  generation = allocation_map_.get_generation(group)](IoResult result,
                                                                      const Buffer& data) {
    if (result == IoResult::kFenced) {
      return;
    }
    std::deque<Fragment>& queue = queues_.at(group);
    if (result == IoResult::kOk && generation == allocation_map_.get_generation(group)) {
      submit_writes(pad_write(std::move(queue.front()), range, data, pending_writes));
    } else {
      replicator_.submit(std::move(queue.front()));
    }
    queue.pop_front();
    resume_group(group);
  };
  replicator_.submit_padding_read(std::move(read));
}

void SpaceGate::submit_writes(std::vector<Fragment> writes) {
  for (Fragment& write : writes) {
    replicator_.submit(std::move(write));
  }
}

void SpaceGate::start_query(const Fragment& fragment, uint64_t offset) {
  const GroupId group = fragment.location.group;
  replicator_.submit({.operation = Operation::kBlockStatus,
                      .location = AllocationMap::locate_query(group, offset),
                      .schedule = {.deadline = fragment.schedule.deadline},
                      .weight = fragment.weight,
                      .flags = static_cast<uint8_t>(fragment.flags | kIoFlagPartialStatus),
                      .on_done = [this, group](IoResult result, const Buffer&) {
                        if (result == IoResult::kOk) {
                          resume_group(group);
                        }
                      }});
}

void SpaceGate::resume_group(GroupId group) {
  for (std::deque<Fragment>& queue = queues_.at(group); !queue.empty(); queue.pop_front()) {
    if (!try_resolve(queue.front())) {
      return;
    }
  }
  queues_.erase(group);
  allocation_map_.release_group(group);
}

void SpaceGate::retry_writes() {
  for (const GroupId group : std::exchange(groups_without_credit_, {})) {
    resume_group(group);
  }
}

void SpaceGate::fail_fragments(IoResult result) {
  groups_without_credit_.clear();
  for (auto& [group, queue] : std::exchange(queues_, {})) {
    allocation_map_.release_group(group);
    for (Fragment& fragment : queue) {
      on_failure_(std::move(fragment), result);
    }
  }
}

}  // namespace flowdisk
