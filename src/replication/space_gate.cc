#include "replication/space_gate.h"

#include <algorithm>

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

bool SpaceGate::try_resolve(Fragment& fragment, bool is_queried) {
  const auto [group, range] = fragment.location;
  const bool is_write = fragment.operation == Operation::kWrite;
  if (is_write && options_.has_reserved_space && options_.has_reserved_space()) {
    replicator_.submit(std::move(fragment));
    return true;
  }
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
  const RangeState state = allocation_map_.find_run(group, offset).state;
  // A snapshot may have been deleted since the last query.
  if (changes_allocation && (state == RangeState::kUnknown ||
                             (is_write && state == RangeState::kSharedData && !is_queried))) {
    start_query(fragment, offset);
    return false;
  }
  if (is_write && changes_allocation) {
    on_failure_(std::move(fragment), IoResult::kNoSpace);
    return true;
  }
  if (!is_write && !changes_allocation) {
    // A backfilling member would store a tombstone. A block status only confirms the ownership.
    fragment.operation = Operation::kBlockStatus;
    fragment.location.range.length = kSectorBytes;
  }
  replicator_.submit(std::move(fragment));
  return true;
}

void SpaceGate::start_query(const Fragment& fragment, uint64_t offset) {
  const GroupId group = fragment.location.group;
  replicator_.submit({.operation = Operation::kBlockStatus,
                      .location = AllocationMap::locate_query(group, offset),
                      .schedule = {.deadline = fragment.schedule.deadline},
                      .weight = fragment.weight,
                      .flags = static_cast<uint8_t>(fragment.flags | kIoFlagPartialStatus),
                      .needs_allocation = true,
                      .on_done = [this, group](IoResult result, const Buffer&) {
                        if (result == IoResult::kOk) {
                          resume_group(group, /*is_queried=*/true);
                        }
                      }});
}

void SpaceGate::resume_group(GroupId group, bool is_queried) {
  for (std::deque<Fragment>& queue = queues_.at(group); !queue.empty(); queue.pop_front()) {
    if (!try_resolve(queue.front(), std::exchange(is_queried, false))) {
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
