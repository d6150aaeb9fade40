// Recycles the memory of buffers of up to one fragment. In glibc, each such allocation merges all
// freed small ones, and its release on another thread takes a lock (journal/server-speed.md).
// Thread-safe.
#pragma once

#include "base/buffer.h"

namespace flowdisk {

struct PooledPages : BufferAllocation {
  std::byte* data = nullptr;
  uint32_t page_count = 0;
  /// To 4 KiB. glibc leaves a gap of up to that size before each such allocation.
  bool is_aligned = false;
};

/// Returns null if the pool does not serve `size` or `alignment`. It serves only multiples of 4
/// KiB, so a long-lived buffer takes no more memory than without it.
PooledPages* try_allocate_pages(size_t size, size_t alignment);

/// The pool keeps no further memory while it holds `max_bytes`, or 8 MiB if that is less.
void limit_page_pool(size_t max_bytes);

/// Frees the memory that no buffer has used since the previous call.
void trim_page_pool();

/// Returns the memory that the pool holds for later buffers.
size_t get_page_pool_bytes();

}  // namespace flowdisk
