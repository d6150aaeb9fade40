// Recycles the memory of buffers of up to one fragment. In glibc, each such allocation merges all
// freed small ones, and its release on another thread takes a lock (journal/server-speed.md).
// Thread-safe.
#pragma once

#include "base/buffer.h"

namespace flowdisk {

struct PooledPages : BufferAllocation {
  /// Aligned to 4 KiB.
  std::byte* data = nullptr;
  size_t page_count = 0;
};

/// Returns null if the pool does not serve `size` or `alignment`.
PooledPages* try_allocate_pages(size_t size, size_t alignment);

/// Frees the memory that no buffer has used since the previous call.
void trim_page_pool();

/// Returns the memory that the pool holds for later buffers.
size_t get_page_pool_bytes();

}  // namespace flowdisk
