// A device of any size in memory, for guest data that is all zeros.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <vector>

#include "linux/loop/linux_loop.h"
#include "runtime/storage.h"

namespace flowdisk {

/// Keeps the pages that are not zero, but only those of the latest commits: recovery reads no
/// others. It allocates nothing from the heap after its construction.
class DiscardingStorage final : public Storage {
 public:
  DiscardingStorage(LinuxLoop& loop, uint64_t size);
  DiscardingStorage(const DiscardingStorage&) = delete;
  DiscardingStorage& operator=(const DiscardingStorage&) = delete;
  ~DiscardingStorage() override;

  uint64_t get_size() const override { return size_; }
  void read(uint64_t offset, Buffer destination, CompletionCallback on_done) override;
  void write(uint64_t offset, Buffer source, CompletionCallback on_done) override;
  void write_durably(uint64_t offset, Buffer source, CompletionCallback on_done) override {
    write(offset, std::move(source), std::move(on_done));
  }
  void sync(CompletionCallback on_done) override { complete(std::move(on_done)); }

 private:
  struct Slot {
    uint32_t index = 0;
    /// In `commit_pages_`, for a page of a commit.
    uint32_t commit_position = 0;
  };

  void complete(CompletionCallback on_done);
  void store_page(uint64_t page, const std::byte* bytes, bool is_commit);
  void discard_page(uint64_t page);

  LinuxLoop& loop_;
  const uint64_t size_;
  std::byte* const memory_;
  /// A bit for each page in `slots_`. A lookup there misses the CPU's caches for each page of data.
  std::byte* const stored_bitmap_;
  absl::flat_hash_map<uint64_t, Slot> slots_;
  std::vector<uint32_t> free_slots_;
  /// A ring.
  std::vector<uint64_t> commit_pages_;
  uint32_t commit_position_ = 0;
  uint64_t salt_ = 0;
};

}  // namespace flowdisk
