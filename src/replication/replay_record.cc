#include "replication/replay_record.h"

#include <algorithm>
#include <atomic>
#include <cstring>
#include <utility>

#include "base/layers.h"

namespace flowdisk {
namespace {

constexpr size_t kMinGrowthSlotCount = 1024;

}  // namespace

bool ReplayRecord::is_valid() const {
  return disk != 0 && format_version == kFormatVersion && sequence > 0 &&
         sequence <= kMaxSequence && range.length > 0 &&
         range.length <= (is_zero != 0 ? kMaxDiskBytes : kMaxFragmentBytes) &&
         strip_layer(range).offset <= kMaxDiskBytes - range.length &&
         get_layer(range) <= kMaxLayer && (range.offset | range.length) % kSectorBytes == 0;
}

std::vector<ReplayRecord> decode_records(std::string_view bytes) {
  std::vector<ReplayRecord> records;
  for (; bytes.size() >= sizeof(ReplayRecord); bytes.remove_prefix(sizeof(ReplayRecord))) {
    ReplayRecord record;
    std::memcpy(&record, bytes.data(), sizeof(record));
    if (record.is_valid()) {
      records.push_back(record);
    }
  }
  return records;
}

ReplayRecordTable::ReplayRecordTable(PersistentMemory memory) : memory_(std::move(memory)) {}

std::span<ReplayRecord> ReplayRecordTable::map_copy(size_t min_count) const {
  const auto bytes = memory_ ? memory_(min_count * sizeof(ReplayRecord)) : std::span<std::byte>();
  return {reinterpret_cast<ReplayRecord*>(bytes.data()), bytes.size() / sizeof(ReplayRecord)};
}

void ReplayRecordTable::restore_copy() {
  if (slots_.empty()) {
    return;
  }
  const std::span<ReplayRecord> previous = std::exchange(copy_, map_copy(slots_.size()));
  if (copy_.data() == previous.data() && copy_.size() == previous.size()) {
    return;
  }
  for (size_t index = 0; index < std::min(slots_.size(), copy_.size()); ++index) {
    // A kill during the rewrite of an equal record would lose it.
    if (encode_records({&copy_[index], 1}) != encode_records({&slots_[index], 1})) {
      copy_slot(index);
    }
  }
}

void ReplayRecordTable::copy_slot(size_t index) {
  if (index >= copy_.size()) {
    return;
  }
  const std::atomic_ref disk(copy_[index].disk);
  disk.store(0, std::memory_order_relaxed);
  // No other field may be stored while the slot is valid.
  std::atomic_signal_fence(std::memory_order_seq_cst);
  ReplayRecord incomplete = slots_[index];
  incomplete.disk = 0;
  copy_[index] = incomplete;
  disk.store(slots_[index].disk, std::memory_order_release);
}

std::vector<std::pair<ReplayRecord, ReplayRecordTable::Slot>> ReplayRecordTable::load_records() {
  copy_ = map_copy(0);
  slots_.assign(copy_.begin(), copy_.end());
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
    slots_.resize(old_count + std::max(kMinGrowthSlotCount, old_count / 4));
    for (size_t index = slots_.size(); index > old_count; --index) {
      free_indexes_.push_back(index - 1);
    }
    restore_copy();
  }
  const size_t index = free_indexes_.back();
  free_indexes_.pop_back();
  slots_[index] = record;
  copy_slot(index);
  return {this, {index}};
}

void ReplayRecordTable::free_slot(size_t index) {
  if (!is_closed_) {
    slots_[index].disk = 0;
    copy_slot(index);
    free_indexes_.push_back(index);
  }
}

}  // namespace flowdisk
