#include "replication/space_gate.h"

#include <algorithm>

namespace flowdisk {

void SpaceGate::submit(Fragment fragment) {
  const GroupId group = fragment.location.group;
  if (!changes_data(fragment.operation)) {
    replicator_.submit(std::move(fragment));
  } else if (queues_.contains(group) || !try_resolve(fragment)) {
    queues_[group].push_back(std::move(fragment));
  }
}

bool SpaceGate::is_group_full(GroupId group) const {
  return std::ranges::any_of(pool_.map->groups(group).members(), [&](const pb::Member& member) {
    return pool_.links[member.server()]->get_state().is_full;
  });
}

bool SpaceGate::try_resolve(Fragment& fragment) {
  const auto [group, range] = fragment.location;
  if (!is_group_full(group)) {
    replicator_.submit(std::move(fragment));
    return true;
  }
  const bool is_write = fragment.operation == Operation::kWrite;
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
  replicator_.submit(
      {.operation = Operation::kBlockStatus,
       .location = AllocationMap::locate_query(group, offset),
       .schedule = {.deadline = fragment.schedule.deadline},
       .weight = fragment.weight,
       .flags = static_cast<uint8_t>(fragment.flags | kIoFlagPartialStatus),
       .on_done = [this, group](IoResult result, const Buffer&) { resume_group(group, result); }});
}

void SpaceGate::resume_group(GroupId group, IoResult query_result) {
  for (std::deque<Fragment>& queue = queues_.at(group); !queue.empty(); queue.pop_front()) {
    if (query_result != IoResult::kOk) {
      on_failure_(std::move(queue.front()), query_result);
    } else if (!try_resolve(queue.front())) {
      return;
    }
  }
  queues_.erase(group);
}

}  // namespace flowdisk
