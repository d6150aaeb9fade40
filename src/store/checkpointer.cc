#include "store/checkpointer.h"

namespace flowdisk::store {
namespace {

constexpr uint64_t kStepBytes = 128 * kKiB;
constexpr size_t kMaxRecordEntries = 1024;

}  // namespace

Checkpointer::Checkpointer(StoreState& state, CommitLog& log)
    : state_(state), log_(log), cursor_(state.get_checkpoint_cursor()) {
  if (cursor_.start.sequence > log.get_superblock().replay_start.sequence) {
    phase_ = Phase::kEntries;
  }
}

void Checkpointer::run_step(Callback<void(MaintenanceCost)> on_done) {
  uint64_t byte_count = 0;
  if (phase_ == Phase::kIdle) {
    cursor_ = {.start = log_.start_new_commit()};
    next_fence_ = 0;
    log_.append_label(state_.get_label());
    byte_count += state_.get_label().size();
    phase_ = Phase::kFences;
  }
  if (phase_ == Phase::kFences) {
    byte_count += append_fences();
  }
  if (phase_ == Phase::kEntries) {
    byte_count += append_entries();
  }
  const uint64_t write_units = count_units(byte_count);
  if (phase_ != Phase::kPublishing) {
    log_.wait_for_backlog([write_units, on_done = std::move(on_done)]() mutable {
      on_done({.write_units = write_units});
    });
    return;
  }
  log_.publish_checkpoint(cursor_.start,
                          [this, write_units, on_done = std::move(on_done)]() mutable {
                            phase_ = Phase::kIdle;
                            ++completed_count_;
                            on_done({.write_units = write_units + kSuperblockCount});
                          });
}

uint64_t Checkpointer::append_fences() {
  uint64_t byte_count = 0;
  const auto& fences = state_.get_fences();
  for (auto fence = fences.lower_bound(next_fence_); fence != fences.end(); ++fence) {
    if (byte_count >= kStepBytes) {
      next_fence_ = fence->first;
      return byte_count;
    }
    log_.append_record({.type = RecordType::kFence, .disk = fence->first, .session = fence->second},
                       {});
    byte_count += sizeof(RecordHeader);
  }
  phase_ = Phase::kEntries;
  return byte_count;
}

uint64_t Checkpointer::append_entries() {
  uint64_t byte_count = 0;
  RecordHeader header{.type = RecordType::kCheckpointEntries};
  std::vector<Entry> entries;
  auto append_record = [&] {
    if (!entries.empty()) {
      log_.append_record(header, std::as_bytes(std::span(entries)));
      byte_count += sizeof(header) + entries.size() * sizeof(Entry);
      entries.clear();
    }
  };
  const auto start_record_for = [&](const IndexedEntry& visited) {
    if (visited.group != header.group || visited.disk != header.disk ||
        visited.session != header.session || entries.size() == kMaxRecordEntries) {
      append_record();
      header.group = visited.group;
      header.disk = visited.disk;
      header.session = visited.session;
    }
  };
  phase_ = Phase::kPublishing;
  const IndexKey start_key = cursor_.next_key;
  state_.get_index().visit(start_key, kIndexEnd, [&](const IndexedEntry& visited) {
    start_record_for(visited);
    if (byte_count >= kStepBytes) {
      phase_ = Phase::kEntries;
      return false;
    }
    entries.push_back(visited.entry);
    cursor_.next_key = visited.get_end_key();
    return true;
  });
  append_record();
  header.type = RecordType::kRetainedEntries;
  state_.get_retained().visit(start_key, cursor_.next_key, [&](const IndexedEntry& visited) {
    start_record_for(visited);
    entries.push_back(visited.entry);
    return true;
  });
  append_record();
  const auto [group, disk, sector] = cursor_.next_key;
  log_.append_record({.type = RecordType::kCheckpointProgress, .disk = disk, .group = group},
                     view_bytes(CheckpointProgress{cursor_.start, sector}));
  return byte_count;
}

}  // namespace flowdisk::store
