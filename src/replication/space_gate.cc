#include "replication/space_gate.h"

#include <algorithm>
#include <memory>

#include "placement/cluster_map.h"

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
  // The padding would take space on a substitute, and a single copy may be an undetected old image.
  const bool is_degraded = count_live_copies(*pool_.map, pool_.map->groups(group)) < 2;
  const std::optional<ByteRange> range = may_be_in_doubt || is_degraded
                                             ? write.location.range
                                             : find_padded_range(allocation_map_, write.location);
  if (!range) {
    start_query(write, aligned.offset);
    return false;
  }
  auto pending_writes = *range == write.location.range
                            ? std::nullopt
                            : replicator_.list_pending_writes({group, *range});
  if (!pending_writes) {
    replicator_.submit(std::move(write));
    return true;
  }
  Padding padding{*range, std::move(*pending_writes)};
  if (list_padding_reads(write.location.range, padding).empty()) {
    submit_writes(pad_write(std::move(write), padding));
    return true;
  }
  start_padding_reads(write, std::move(padding));
  return false;
}

// The group's later writes wait in its queue, so only those in `padding` change the range
// meanwhile.
void SpaceGate::start_padding_reads(const Fragment& write, Padding padding) {
  struct Progress {
    Padding padding;
    size_t pending_count;
    uint64_t generation;
    bool has_failed = false;
  };
  const GroupId group = write.location.group;
  const std::vector<ByteRange> ranges = list_padding_reads(write.location.range, padding);
  const auto progress = std::make_shared<Progress>(std::move(padding), ranges.size(),
                                                   allocation_map_.get_generation(group));
  const auto finish_read = [this, group, progress](ByteRange range, IoResult result, Buffer data) {
    progress->has_failed |= result != IoResult::kOk;
    if (!data.empty()) {
      progress->padding.sources.insert(progress->padding.sources.begin(), {range, std::move(data)});
    }
    if (result == IoResult::kFenced || --progress->pending_count > 0) {
      return;
    }
    std::deque<Fragment>& queue = queues_.at(group);
    if (progress->has_failed || progress->generation != allocation_map_.get_generation(group)) {
      replicator_.submit(std::move(queue.front()));
    } else {
      submit_writes(pad_write(std::move(queue.front()), progress->padding));
    }
    queue.pop_front();
    resume_group(group);
  };
  for (const ByteRange range : ranges) {
    replicator_.submit_padding_read({.location = {group, range},
                                     .schedule = write.schedule,
                                     .weight = write.weight,
                                     .flags = write.flags,
                                     .on_done = std::bind_front(finish_read, range)});
  }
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
