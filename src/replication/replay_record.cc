#include "replication/replay_record.h"

#include <algorithm>
#include <atomic>
#include <cstring>
#include <utility>

#include "base/layers.h"

namespace flowdisk {
namespace {

constexpr size_t kMinGrowthSlotCount = 1024;

std::span<ReplayRecord> map_records(const PersistentMemory& memory, size_t min_count) {
  const std::span<std::byte> bytes = memory(min_count * sizeof(ReplayRecord));
  return {reinterpret_cast<ReplayRecord*>(bytes.data()), bytes.size() / sizeof(ReplayRecord)};
}

bool are_equal(const ReplayRecord& first, const ReplayRecord& second) {
  return encode_records({&first, 1}) == encode_records({&second, 1});
}

/// A kill at any instruction leaves the old record, the new one or a free slot.
void overwrite_record(ReplayRecord& destination, const ReplayRecord& source) {
  const std::atomic_ref disk(destination.disk);
  disk.store(0, std::memory_order_relaxed);
  // No other field may be stored while the slot is valid.
  std::atomic_signal_fence(std::memory_order_seq_cst);
  ReplayRecord incomplete = source;
  incomplete.disk = 0;
  destination = incomplete;
  disk.store(source.disk, std::memory_order_release);
}

}  // namespace

bool ReplayRecord::is_valid() const {
  if (is_dropped_writes()) {
    return disk != 0;
  }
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

ReplayRecordTable::ReplayRecordTable(std::vector<PersistentMemory> memories) {
  for (PersistentMemory& memory : memories) {
    copies_.push_back({.memory = std::move(memory)});
  }
}

void ReplayRecordTable::restore_copies() {
  if (slots_.empty()) {
    return;
  }
  for (auto& [memory, records] : copies_) {
    const auto previous = std::exchange(records, map_records(memory, slots_.size()));
    if (records.data() == previous.data() && records.size() == previous.size()) {
      continue;
    }
    // Descending, so that a record that `load_records` has moved exists at all times.
    for (size_t index = std::min(slots_.size(), records.size()); index-- > 0;) {
      // A kill during the rewrite of an equal record would lose it.
      if (!are_equal(records[index], slots_[index])) {
        overwrite_record(records[index], slots_[index]);
      }
    }
  }
}

void ReplayRecordTable::copy_slot(size_t index) {
  for (const Copy& copy : copies_) {
    if (index < copy.records.size()) {
      overwrite_record(copy.records[index], slots_[index]);
    }
  }
}

std::vector<std::pair<ReplayRecord, ReplayRecordTable::Slot>> ReplayRecordTable::load_records() {
  std::vector<ReplayRecord> moved_records;
  for (const Copy& copy : copies_) {
    const std::span<const ReplayRecord> stored = map_records(copy.memory, 0);
    slots_.resize(std::max(slots_.size(), stored.size()));
    for (size_t index = 0; index < stored.size(); ++index) {
      if (stored[index].is_valid() && !slots_[index].is_valid()) {
        slots_[index] = stored[index];
      } else if (stored[index].is_valid() && !are_equal(stored[index], slots_[index])) {
        moved_records.push_back(stored[index]);
      }
    }
  }
  slots_.insert(slots_.end(), moved_records.begin(), moved_records.end());
  restore_copies();
  std::vector<std::pair<ReplayRecord, Slot>> records;
  for (size_t index = slots_.size(); index-- > 0;) {
    if (slots_[index].is_valid()) {
      records.emplace_back(slots_[index], Slot(this, {index}));
    } else {
      free_indexes_.push_back(index);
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
    restore_copies();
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
