#include "replication/allocation_map.h"

#include <algorithm>
#include <limits>

#include "protocol/frame.h"

namespace flowdisk {
namespace {

/// Bounds the scan of a server that ignores `kIoFlagPartialStatus`.
constexpr uint64_t kQueryBytes = 4 * kGiB;
/// The runs that the answer to one query adds at most.
constexpr size_t kQueryRunCount = 2 * kMaxPartialStatusExtents;
constexpr size_t kMaxRunCountBeforeQuery = 2 * kQueryRunCount;
constexpr size_t kMaxRunCount = 4 * kQueryRunCount;

}  // namespace

AllocationMap::Run AllocationMap::find_run(const Group& group, uint64_t offset) {
  const auto next = group.runs.upper_bound(offset);
  return {std::prev(next)->second,
          next == group.runs.end() ? std::numeric_limits<uint64_t>::max() : next->first};
}

AllocationMap::Run AllocationMap::find_run(GroupId group, uint64_t offset) const {
  const auto entry = groups_.find(group);
  return entry == groups_.end() ? Run{RangeState::kUnknown, std::numeric_limits<uint64_t>::max()}
                                : find_run(entry->second, offset);
}

uint64_t AllocationMap::skip_hole(GroupId group, uint64_t offset) const {
  const Run run = find_run(group, offset);
  const bool is_held = held_groups_.contains(group) || repairing_groups_.contains(group);
  return run.state == RangeState::kHole && !is_held ? run.end : offset;
}

void AllocationMap::set_repairing(GroupId group, bool is_repairing) {
  if (is_repairing) {
    repairing_groups_.insert(group);
  } else {
    repairing_groups_.erase(group);
  }
}

Striping::Location AllocationMap::locate_query(GroupId group, uint64_t offset) {
  return {group, {offset, std::min(kQueryBytes, kMaxDiskBytes - offset)}};
}

uint64_t AllocationMap::get_generation(GroupId group) const {
  const auto entry = groups_.find(group);
  return entry == groups_.end() ? 0 : entry->second.generation;
}

bool AllocationMap::start_tracking(GroupId group) {
  Group& entry = groups_[group];
  if (entry.generation != 0 && entry.runs.size() <= kMaxRunCountBeforeQuery) {
    return false;
  }
  entry = {++last_generation_, {{0, RangeState::kUnknown}}};
  return true;
}

void AllocationMap::assign(Group& group, ByteRange range, RangeState state) {
  auto& runs = group.runs;
  const RangeState following = find_run(group, range.end()).state;
  const auto next = runs.erase(runs.lower_bound(range.offset), runs.upper_bound(range.end()));
  if (next == runs.begin() || std::prev(next)->second != state) {
    runs.emplace_hint(next, range.offset, state);
  }
  if (following != state) {
    runs.emplace(range.end(), following);
  }
}

void AllocationMap::assign(const Striping::Location& location, RangeState state) {
  const auto entry = groups_.find(location.group);
  if (entry == groups_.end()) {
    return;
  }
  assign(entry->second, location.range, state);
  if (entry->second.runs.size() > kMaxRunCount) {
    groups_.erase(entry);
  }
}

void AllocationMap::replace(const Striping::Location& location, RangeState previous,
                            RangeState state) {
  const auto entry = groups_.find(location.group);
  const uint64_t end = location.range.end();
  for (uint64_t offset = location.range.offset; entry != groups_.end() && offset < end;) {
    const Run run = find_run(entry->second, offset);
    if (run.state == previous) {
      assign(entry->second, {offset, std::min(run.end, end) - offset}, state);
    }
    offset = run.end;
  }
}

}  // namespace flowdisk
