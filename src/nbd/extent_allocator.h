// Allocates buffers in a region of a connection's retained memory.
#pragma once

#include <absl/container/btree_map.h>

#include <memory>
#include <mutex>

#include "runtime/stream_retention.h"

namespace flowdisk::nbd {

/// Of a process. Beyond it, a released buffer's pages return to the kernel at once.
inline constexpr uint64_t kMaxCachedBytes = 64 * kMiB;

/// Prefers low addresses, so that a steady load reuses the same pages and causes no page fault.
/// The buffers keep it alive, and any thread may release them.
class ExtentAllocator : public std::enable_shared_from_this<ExtentAllocator> {
 public:
  /// `region` is a part of `memory`.
  ExtentAllocator(std::shared_ptr<RetainedMemory> memory, std::span<std::byte> region);

  /// Returns an empty buffer if no free extent has `size` bytes.
  Buffer allocate_buffer(size_t size);
  /// Takes a buffer of an earlier process. Returns an empty one unless `range` is free.
  Buffer claim_buffer(ByteRange range);
  uint64_t get_offset(const Buffer& buffer) const { return buffer.data() - region_.data(); }

  /// Discards the free pages above all buffers that were allocated since the previous call. Returns
  /// false once the region takes no memory.
  bool trim_cache();
  /// Discards all free pages.
  void clear_cache();
  /// Ignores all later releases, whose bytes the next process may need.
  void freeze_memory();

 private:
  using ExtentMap = absl::btree_map<uint64_t, uint64_t>;

  Buffer take_range(ExtentMap::iterator extent, ByteRange range);
  void release_range(ByteRange range);
  void discard_from(uint64_t offset);
  /// Returns the process's total.
  uint64_t update_cached_bytes();

  const std::shared_ptr<RetainedMemory> memory_;
  const std::span<std::byte> region_;
  std::mutex mutex_;
  /// From the end to the start, so that an allocation at the start keeps the key.
  ExtentMap free_extents_;
  uint64_t used_bytes_ = 0;
  uint64_t cached_bytes_ = 0;
  /// No free page from here on takes memory.
  uint64_t resident_end_ = 0;
  /// Of the allocations since `trim_cache`.
  uint64_t recent_end_ = 0;
  bool is_frozen_ = false;
};

}  // namespace flowdisk::nbd
