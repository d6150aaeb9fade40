#include "host/range_plan.h"

#include <algorithm>
#include <queue>

#include "protocol/frame.h"

namespace flowdisk::host {
namespace {

/// Bounds the extents that a server removes in one step. A trim of 2 GiB, the largest that QEMU
/// sends, needs one step in each of 480 groups.
constexpr uint64_t kMaxZeroStepBytes = 8 * kMiB;
/// An unaligned request of one stripe's size touches two stripes.
constexpr uint64_t kMaxDirectStripeCount = 2;
/// The allocated stripes, or parts of stripes, in one block status reply.
constexpr int kMaxStatusPieceCount = 1024;

/// The next offset of one group that is not a hole.
struct Cursor {
  uint64_t disk_offset;
  GroupId group;
  uint64_t offset;

  bool operator>(const Cursor& other) const { return disk_offset > other.disk_offset; }
};

}  // namespace

RangePlan::RangePlan(const Striping& striping, Operation operation, ByteRange range)
    : operation_(operation),
      uses_allocation_map_(operation == Operation::kBlockStatus ||
                           striping.count_stripes(range) > kMaxDirectStripeCount) {
  striping.visit_groups(
      range, [this](const Striping::Location& location) { parts_.push_back({location}); });
}

std::optional<RangeStep> RangePlan::take_step(const pb::ClusterMap& map,
                                              const AllocationMap* allocation_map) {
  for (; !parts_.empty(); parts_.pop_front()) {
    Part& part = parts_.front();
    const auto [group, range] = part.location;
    uint64_t start = range.offset;
    if (uses_allocation_map_ &&
        (operation_ != Operation::kZero || !map.groups(group).needs_tombstones())) {
      start = allocation_map->skip_hole(group, start);
      if (start >= range.end()) {
        continue;
      }
      // The map may drop an answer, so each offset is queried once at most.
      if (allocation_map->find_run(group, start).state == RangeState::kUnknown &&
          (!part.is_queried || start > range.offset)) {
        return pop_query(start);
      }
    }
    if (operation_ == Operation::kZero) {
      const uint64_t end = std::min(range.end(), start + kMaxZeroStepBytes);
      part = {{group, {end, range.end() - end}}};
      if (end == range.end()) {
        parts_.pop_front();
      }
      return RangeStep{Operation::kZero, {group, {start, end - start}}};
    }
  }
  return std::nullopt;
}

std::optional<RangeStep> RangePlan::take_query(const AllocationMap* allocation_map) {
  if (parts_.empty() || parts_.front().is_queried) {
    return std::nullopt;
  }
  const auto [group, range] = parts_.front().location;
  const bool is_unknown =
      allocation_map == nullptr ||
      allocation_map->find_run(group, range.offset).state == RangeState::kUnknown;
  return is_unknown ? std::optional(pop_query(range.offset)) : std::nullopt;
}

RangeStep RangePlan::pop_query(uint64_t start) {
  const auto [group, range] = parts_.front().location;
  parts_.pop_front();
  RangeStep query{Operation::kBlockStatus, AllocationMap::locate_query(group, start),
                  kIoFlagPartialStatus};
  if (operation_ == Operation::kZero) {
    query.waiting_part = {group, {start, range.end() - start}};
  }
  return query;
}

Striping::Location RangePlan::get_next_sector() const {
  const auto [group, range] = parts_.front().location;
  return {group, {range.offset, kSectorBytes}};
}

void RangePlan::complete_step(const RangeStep& step) {
  if (step.waiting_part) {
    parts_.push_front({*step.waiting_part, /*is_queried=*/true});
  }
}

BlockStatus list_allocated_ranges(const Striping& striping, const AllocationMap& allocation_map,
                                  ByteRange range) {
  std::priority_queue<Cursor, std::vector<Cursor>, std::greater<>> cursors;
  const auto push_cursor = [&](GroupId group, uint64_t offset) {
    offset = allocation_map.skip_hole(group, offset);
    if (const uint64_t disk_offset = striping.get_disk_offset(group, offset);
        disk_offset < range.end()) {
      cursors.push({disk_offset, group, offset});
    }
  };
  striping.visit_groups(range, [&](const Striping::Location& location) {
    push_cursor(location.group, location.range.offset);
  });
  BlockStatus status{.length = range.length};
  std::vector<ByteRange>& ranges = status.allocated_ranges;
  for (int piece_count = 0; !cursors.empty(); ++piece_count) {
    const auto [disk_offset, group, offset] = cursors.top();
    cursors.pop();
    const AllocationMap::Run run = allocation_map.find_run(group, offset);
    // A reply cannot be empty, and "allocated" is never wrong.
    if ((run.state == RangeState::kUnknown && disk_offset > range.offset) ||
        piece_count == kMaxStatusPieceCount) {
      status.length = disk_offset - range.offset;
      break;
    }
    const uint64_t length =
        striping
            .locate_fragment({disk_offset, std::min(run.end - offset, range.end() - disk_offset)})
            .range.length;
    if (ranges.empty() || ranges.back().end() != disk_offset) {
      ranges.push_back({disk_offset, 0});
    }
    ranges.back().length += length;
    push_cursor(group, offset + length);
  }
  return status;
}

}  // namespace flowdisk::host
