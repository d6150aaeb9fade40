#pragma once

#include "runtime/storage.h"

namespace flowdisk {

struct StorageCounters {
  uint64_t read_bytes = 0;
  uint64_t written_bytes = 0;
  uint64_t operation_count = 0;
  uint64_t read_count = 0;
};

/// Counts the operations on `storage`, which outlives it.
class CountingStorage final : public Storage {
 public:
  explicit CountingStorage(Storage& storage) : storage_(storage) {}

  const StorageCounters& get_counters() const { return counters_; }
  /// Drops the next write of the first superblock and calls `on_dropped`. A crash at that moment
  /// leaves the longest log to replay.
  void drop_next_superblock_write(Task on_dropped) { on_dropped_ = std::move(on_dropped); }

  uint64_t get_size() const override { return storage_.get_size(); }

  void read(uint64_t offset, Buffer destination, CompletionCallback on_done) override {
    ++counters_.operation_count;
    ++counters_.read_count;
    counters_.read_bytes += destination.size();
    storage_.read(offset, std::move(destination), std::move(on_done));
  }

  void write(uint64_t offset, Buffer source, CompletionCallback on_done) override {
    count_write(source);
    storage_.write(offset, std::move(source), std::move(on_done));
  }

  void write_durably(uint64_t offset, Buffer source, CompletionCallback on_done) override {
    if (offset == 0 && on_dropped_) {
      return std::exchange(on_dropped_, nullptr)();
    }
    count_write(source);
    storage_.write_durably(offset, std::move(source), std::move(on_done));
  }

  void sync(CompletionCallback on_done) override {
    ++counters_.operation_count;
    storage_.sync(std::move(on_done));
  }

 private:
  void count_write(const Buffer& source) {
    ++counters_.operation_count;
    counters_.written_bytes += source.size();
  }

  Storage& storage_;
  StorageCounters counters_;
  Task on_dropped_;
};

}  // namespace flowdisk
