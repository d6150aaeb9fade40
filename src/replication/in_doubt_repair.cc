#include "replication/in_doubt_repair.h"

#include <algorithm>

#include "base/safety_rule.h"

namespace flowdisk {
namespace {

constexpr int kMaxRunningCount = 16;

}  // namespace

void InDoubtRepair::repair_group(GroupId group, const std::vector<ByteRange>& ranges) {
  if (ranges.empty() || !is_enforced(SafetyRule::kRepairInDoubt)) {
    on_repaired_(group);
    return;
  }
  for (const ByteRange range : ranges) {
    // A long range is usually a trim, which holds little or no data.
    add_step(range.length > kMaxFragmentBytes ? Operation::kBlockStatus : Operation::kRead, group,
             range);
  }
  start_steps();
}

void InDoubtRepair::add_step(Operation operation, GroupId group, ByteRange range, Buffer data) {
  if (range.length == 0) {
    return;
  }
  ++step_counts_[group];
  // Writes go first, which bounds the data that is held.
  steps_.insert(changes_data(operation) ? steps_.begin() : steps_.end(),
                {operation, {group, range}, std::move(data)});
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
    replicator_.submit({.operation = step.operation,
                        .location = step.location,
                        .data = std::move(step.data),
                        .schedule = {.deadline = loop_.now()},
                        .on_done = std::bind_front(&InDoubtRepair::finish_step, this,
                                                   step.operation, step.location)},
                       /*is_repair=*/true);
  }
}

void InDoubtRepair::finish_step(Operation operation, Striping::Location location, IoResult result,
                                Buffer data) {
  if (result == IoResult::kFenced) {
    return;
  }
  const auto [group, range] = location;
  if (result == IoResult::kDataLost) {
    // A sector that no member can read stays unreadable, so it needs no repair.
    if (range.length > kSectorBytes) {
      add_reads(group, range, kSectorBytes);
    }
  } else if (operation == Operation::kRead) {
    const Operation rewrite = data.empty() ? Operation::kZero : Operation::kWrite;
    add_step(rewrite, group, range, std::move(data));
  } else if (operation == Operation::kBlockStatus) {
    uint64_t offset = range.offset;
    for (const ByteRange allocated : decode_block_status(data)) {
      add_step(Operation::kZero, group, {offset, allocated.offset - offset});
      add_reads(group, allocated, kMaxFragmentBytes);
      offset = allocated.end();
    }
    add_step(Operation::kZero, group, {offset, range.end() - offset});
  }
  --running_count_;
  start_steps();
  if (--step_counts_[group] == 0) {
    step_counts_.erase(group);
    on_repaired_(group);
  }
}

}  // namespace flowdisk
