#include "replication/replay_record.h"

#include <algorithm>
#include <atomic>

namespace flowdisk {
namespace {

constexpr size_t kGrowthSlotCount = 1024;

}  // namespace

bool ReplayRecord::is_valid() const {
  return disk != 0 && format_version == kFormatVersion && sequence > 0 &&
         sequence <= kMaxSequence && range.length > 0 &&
         range.length <= (is_zero != 0 ? kMaxDiskBytes : kMaxFragmentBytes) &&
         range.offset <= kMaxDiskBytes - range.length &&
         (range.offset | range.length) % kSectorBytes == 0;
}

ReplayRecordTable::ReplayRecordTable(PersistentMemory memory) : memory_(std::move(memory)) {
  if (!memory_) {
    memory_ = [bytes = std::vector<std::byte>()](size_t min_bytes) mutable {
      bytes.resize(std::max(bytes.size(), min_bytes));
      return std::span(bytes);
    };
  }
}

void ReplayRecordTable::map_slots(size_t min_count) {
  const std::span<std::byte> bytes = memory_(min_count * sizeof(ReplayRecord));
  slots_ = {reinterpret_cast<ReplayRecord*>(bytes.data()), bytes.size() / sizeof(ReplayRecord)};
}

std::vector<std::pair<ReplayRecord, ReplayRecordTable::Slot>> ReplayRecordTable::load_records() {
  map_slots(0);
  std::vector<std::pair<ReplayRecord, Slot>> records;
  for (size_t index = slots_.size(); index-- > 0;) {
    if (slots_[index].is_valid()) {
      records.emplace_back(slots_[index], Slot(this, {index}));
    } else {
      free_slot(index);
    }
  }
  return records;
}

ReplayRecordTable::Slot ReplayRecordTable::store_record(const ReplayRecord& record) {
  if (free_indexes_.empty()) {
    const size_t old_count = slots_.size();
    map_slots(old_count + kGrowthSlotCount);
    for (size_t index = slots_.size(); index > old_count; --index) {
      free_indexes_.push_back(index - 1);
    }
    if (free_indexes_.empty()) {
      return {};
    }
  }
  const size_t index = free_indexes_.back();
  free_indexes_.pop_back();
  ReplayRecord incomplete = record;
  incomplete.disk = 0;
  slots_[index] = incomplete;
  std::atomic_ref(slots_[index].disk).store(record.disk, std::memory_order_release);
  return {this, {index}};
}

void ReplayRecordTable::free_slot(size_t index) {
  if (!is_closed_) {
    std::atomic_ref(slots_[index].disk).store(0, std::memory_order_release);
    // No field of the slot's next record may be stored before that.
    std::atomic_signal_fence(std::memory_order_seq_cst);
    free_indexes_.push_back(index);
  }
}

std::vector<ReplayRecord> ReplayRecordTable::list_records(DiskId disk) const {
  std::vector<ReplayRecord> records;
  std::ranges::copy_if(slots_, std::back_inserter(records),
                       [disk](const ReplayRecord& record) { return record.disk == disk; });
  return records;
}

}  // namespace flowdisk
