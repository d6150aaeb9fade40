// The form in which a logged write passes to the next agent process, and to the disk's next owner.
#pragma once

#include <functional>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <tuple>
#include <vector>

#include "base/types.h"

namespace flowdisk {

/// Little-endian, and never across a page boundary.
struct ReplayRecord {
  static constexpr uint16_t kFormatVersion = 1;
  /// Marks a `DroppedWrites`.
  static constexpr uint16_t kDroppedWritesFormatVersion = 2;

  /// 0 in a free slot.
  DiskId disk = 0;
  /// Layered.
  ByteRange range;
  uint64_t sequence = 0;
  /// Of the write's acknowledgement.
  Epoch group_epoch = 0;
  Session session;
  GroupId group = 0;
  /// The latest attach epoch under which a host has held this record.
  uint32_t attach_epoch = 0;
  uint16_t is_zero = 0;
  uint16_t format_version = kFormatVersion;

  Version get_version() const { return {session, sequence}; }
  /// Identifies the write among those of all disks.
  auto get_key() const {
    return std::tuple(disk, session.attach_epoch, session.counter, session.nonce, sequence,
                      range.offset);
  }
  bool is_dropped_writes() const { return format_version == kDroppedWritesFormatVersion; }
  /// Returns false for a free slot, and if a server would refuse the write.
  bool is_valid() const;
};

static_assert(sizeof(ReplayRecord) == 64);

using ReplayRecordKey = decltype(ReplayRecord().get_key());

inline std::string_view encode_records(std::span<const ReplayRecord> records) {
  return {reinterpret_cast<const char*>(records.data()), records.size_bytes()};
}
/// Omits the invalid records.
std::vector<ReplayRecord> decode_records(std::string_view bytes);

/// Returns memory that outlives the process but not the machine, after it has tried to extend it
/// with zeros to `min_bytes`. It may move in each call, and may then have lost its contents.
using PersistentMemory = std::function<std::span<std::byte>(size_t min_bytes)>;

struct ReplayLogConfig {
  /// Each gets a copy of the log, so that the next process needs only one of them.
  std::vector<PersistentMemory> memories;
  /// About 50 MiB, and over 1 s of a host's writes. It is reached only while servers cannot write
  /// to etcd.
  size_t max_write_count = 1 << 18;
  /// The encoded log that the previous process has saved at its stop.
  std::string final_records;
  /// Optional. Runs once the state file has those of them that are still at risk.
  std::function<void()> on_final_records_unneeded;
};

/// Keeps records, with a copy in each persistent memory so that a kill at any instruction loses
/// none.
class ReplayRecordTable {
 public:
  /// Frees its record when it is destroyed, unless the table is closed.
  struct SlotDeleter {
    size_t index;
    void operator()(ReplayRecordTable* table) const { table->free_slot(index); }
  };
  using Slot = std::unique_ptr<ReplayRecordTable, SlotDeleter>;

  /// Without `memories`, the records end with the process.
  explicit ReplayRecordTable(std::vector<PersistentMemory> memories);

  /// Returns the valid records that any memory has. Call it once, before `store_record`.
  std::vector<std::pair<ReplayRecord, Slot>> load_records();
  Slot store_record(const ReplayRecord& record);
  /// Indexed by `SlotDeleter::index`, with the free slots.
  std::span<const ReplayRecord> get_slots() const { return slots_; }
  /// Restores each copy whose memory has been replaced, or could not grow before.
  void restore_copies();
  /// Leaves the records to the next process.
  void close() { is_closed_ = true; }

 private:
  struct Copy {
    PersistentMemory memory;
    /// Shorter than `slots_` while the memory cannot grow.
    std::span<ReplayRecord> records;
  };

  void copy_slot(size_t index);
  void free_slot(size_t index);

  std::vector<ReplayRecord> slots_;
  std::vector<Copy> copies_;
  std::vector<size_t> free_indexes_;
  bool is_closed_ = false;
};

}  // namespace flowdisk
