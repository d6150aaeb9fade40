// The form in which a logged write passes to the next agent process, and to the disk's next owner.
#pragma once

#include <functional>
#include <memory>
#include <span>
#include <vector>

#include "base/types.h"

namespace flowdisk {

/// Little-endian, and never across a page boundary.
struct ReplayRecord {
  static constexpr uint16_t kFormatVersion = 1;

  /// 0 in a free slot.
  DiskId disk = 0;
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
  /// Returns false if a server would refuse the write.
  bool is_valid() const;
};

static_assert(sizeof(ReplayRecord) == 64);

/// Returns memory that outlives the process but not the machine, after it has tried to extend it
/// with zeros to `min_bytes`. It may move in each call.
using PersistentMemory = std::function<std::span<std::byte>(size_t min_bytes)>;

/// Keeps records in persistent memory, so that a kill at any instruction loses none.
class ReplayRecordTable {
 public:
  /// Frees its record when it is destroyed, unless the table is closed.
  struct SlotDeleter {
    size_t index;
    void operator()(ReplayRecordTable* table) const { table->free_slot(index); }
  };
  using Slot = std::unique_ptr<ReplayRecordTable, SlotDeleter>;

  /// Without `memory`, the records end with the process.
  explicit ReplayRecordTable(PersistentMemory memory);

  /// Returns the valid records of the previous process. Call it once, before `store_record`.
  std::vector<std::pair<ReplayRecord, Slot>> load_records();
  /// Returns null if the memory cannot grow.
  Slot store_record(const ReplayRecord& record);
  std::vector<ReplayRecord> list_records(DiskId disk) const;
  /// Leaves the records to the next process.
  void close() { is_closed_ = true; }

 private:
  void map_slots(size_t min_count);
  void free_slot(size_t index);

  PersistentMemory memory_;
  std::span<ReplayRecord> slots_;
  std::vector<size_t> free_indexes_;
  bool is_closed_ = false;
};

}  // namespace flowdisk
