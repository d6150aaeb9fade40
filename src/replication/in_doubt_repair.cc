#include "replication/in_doubt_repair.h"

#include <algorithm>

#include "base/byte_ranges.h"
#include "base/safety_rule.h"
#include "placement/merge.h"

namespace flowdisk {
namespace {

constexpr int kMaxRunningCount = 16;

}  // namespace

void InDoubtRepair::repair_group(GroupId group, const std::vector<ByteRange>& ranges) {
  if (ranges.empty() || !is_enforced(SafetyRule::kRepairInDoubt)) {
    on_repaired_(group);
    return;
  }
  std::vector<ServerId> servers;
  for (const pb::Member& member : pool_.map->groups(group).members()) {
    if (can_serve_reads(*pool_.map, pool_.map->groups(group), member)) {
      servers.push_back(member.server());
    }
  }
  for (const ByteRange range : ranges) {
    // A long range is usually a trim.
    if (range.length > kMaxFragmentBytes) {
      add_step({Operation::kBlockStatus, {group, range}, {}, servers, {range}});
    } else {
      add_step(Operation::kRead, group, range);
    }
  }
  start_steps();
}

void InDoubtRepair::rewrite_range(GroupId group, ByteRange range, Buffer data) {
  const Operation rewrite = data.empty() ? Operation::kZero : Operation::kWrite;
  add_step(rewrite, group, range, std::move(data));
  start_steps();
}

void InDoubtRepair::add_step(Operation operation, GroupId group, ByteRange range, Buffer data) {
  if (range.length > 0) {
    add_step({operation, {group, range}, std::move(data)});
  }
}

void InDoubtRepair::add_step(Step step) {
  ++step_counts_[step.location.group];
  // Writes go first, which bounds the data that is held.
  const auto position = changes_data(step.operation) ? steps_.begin() : steps_.end();
  steps_.insert(position, std::move(step));
}

void InDoubtRepair::add_reads(GroupId group, ByteRange range, uint64_t read_bytes) {
  for (uint64_t offset = range.offset; offset < range.end(); offset += read_bytes) {
    add_step(Operation::kRead, group, {offset, std::min(read_bytes, range.end() - offset)});
  }
}

void InDoubtRepair::start_steps() {
  for (; !steps_.empty() && running_count_ < kMaxRunningCount; steps_.pop_front()) {
    Step& step = steps_.front();
    ++running_count_;
    // The disk's requests wait for the repair, so it is due at once.
    Fragment fragment{.operation = step.operation,
                      .location = {step.location.group, strip_layer(step.location.range)},
                      .data = std::move(step.data),
                      .schedule = {.deadline = pool_.loop.now()}};
    if (!step.servers.empty()) {
      fragment.preferred_server = step.servers.back();
      step.servers.pop_back();
    }
    const LayerId layer = get_layer(step.location.range);
    fragment.on_done = std::bind_front(&InDoubtRepair::finish_step, this, std::move(step));
    replicator_.submit(std::move(fragment), layer);
  }
}

void InDoubtRepair::finish_step(Step step, IoResult result, Buffer data) {
  if (result == IoResult::kFenced) {
    return;
  }
  const auto [group, range] = step.location;
  if (result == IoResult::kDataLost) {
    if (range.length > kSectorBytes) {
      add_reads(group, range, kSectorBytes);
    } else {
      deferred_.add_sector(group, strip_layer(range).offset, get_layer(range));
    }
  } else if (result == IoResult::kOk && step.operation == Operation::kRead) {
    rewrite_range(group, range, std::move(data));
  } else if (result == IoResult::kOk && step.operation == Operation::kBlockStatus) {
    finish_block_status(std::move(step), data);
  }
  --running_count_;
  start_steps();
  if (--step_counts_[group] == 0) {
    step_counts_.erase(group);
    on_repaired_(group);
  }
}

// Each complete member is a valid source for each sector. A hole on any of them wins, so a trim
// that reached one member takes effect, and its data is not copied back.
void InDoubtRepair::finish_block_status(Step step, const Buffer& data) {
  std::vector<ByteRange> ranges = decode_block_status(data);
  for (ByteRange& range : ranges) {
    range = move_to_layer(range, get_layer(step.location.range));
  }
  step.allocated_ranges = intersect_ranges(step.allocated_ranges, ranges);
  if (!step.servers.empty() && !step.allocated_ranges.empty()) {
    add_step(std::move(step));
    return;
  }
  const auto [group, range] = step.location;
  uint64_t offset = range.offset;
  for (const ByteRange allocated : step.allocated_ranges) {
    add_step(Operation::kZero, group, {offset, allocated.offset - offset});
    add_reads(group, allocated, kMaxFragmentBytes);
    offset = allocated.end();
  }
  add_step(Operation::kZero, group, {offset, range.end() - offset});
}

}  // namespace flowdisk
