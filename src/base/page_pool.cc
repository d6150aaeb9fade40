#include "base/page_pool.h"

#include <algorithm>
#include <array>
#include <mutex>
#include <new>
#include <vector>

#include "base/types.h"
#include "base/knob.h"
namespace flowdisk {
namespace {

constexpr size_t kPageBytes = 4 * kKiB;
/// An unaligned read of a fragment also reads the rest of its first and last block.
constexpr size_t kMaxPageCount = (kMaxFragmentBytes + 2 * kUnitBytes) / kPageBytes;
/// Within the reserve that `MemoryLimit` leaves for buffers, also at a limit of 32 MiB.
constexpr size_t kMaxFreeBytes = 8 * kMiB;
/// A size that is no longer used must not keep the pool full.
constexpr size_t kOverflowsPerTrim = 1024;
/// AddressSanitizer could not detect the use of a recycled buffer.
constexpr bool kIsRecycling = !__has_feature(address_sanitizer);

struct alignas(64) FreeList {
  std::mutex mutex;
  /// The most recently used, which may still be cached, is last.
  std::vector<PooledPages*> entries;
  /// The minimum of `entries.size()` since the latest trim.
  size_t unused_count = 0;
};

struct Pool {
  FreeList& get_list(size_t page_count, bool is_aligned) {
    return lists[2 * (page_count - 1) + (is_aligned ? 1 : 0)];
  }

  std::array<FreeList, 2 * kMaxPageCount> lists;
  std::atomic<size_t> free_bytes = 0;
  std::atomic<size_t> overflow_count = 0;
};

/// Never destroyed, because a static or another thread may release a buffer during the exit.
Pool& get_pool() {
  static Pool& pool = *new Pool;
  return pool;
}

void free_pages(PooledPages* pages) {
  if (pages->is_aligned) {
    operator delete(pages->data, std::align_val_t{kPageBytes});
  } else {
    operator delete(pages->data);
  }
  delete pages;
}

void release_pages(BufferAllocation* allocation) {
  auto* const pages = static_cast<PooledPages*>(allocation);
  Pool& pool = get_pool();
  if (!kIsRecycling || pool.free_bytes >= get_knob(kPool, kMaxFreeBytes / kMiB) * kMiB) {
    if (++pool.overflow_count % kOverflowsPerTrim == 0) {
      trim_page_pool();
    }
    return free_pages(pages);
  }
  pages->reference_count.store(1, std::memory_order_relaxed);
  pages->checksums.bytes = {};
  pool.free_bytes += pages->page_count * kPageBytes;
  FreeList& list = pool.get_list(pages->page_count, pages->is_aligned);
  const std::lock_guard lock(list.mutex);
  list.entries.push_back(pages);
}

}  // namespace

PooledPages* try_allocate_pages(size_t size, size_t alignment) {
  const size_t page_count = size / kPageBytes;
  const bool is_aligned = alignment > 1;
  if (size == 0 || size % kPageBytes != 0 || page_count > kMaxPageCount || alignment > kPageBytes) {
    return nullptr;
  }
  Pool& pool = get_pool();
  FreeList& list = pool.get_list(page_count, is_aligned);
  if (const std::lock_guard lock(list.mutex); !list.entries.empty()) {
    PooledPages* const pages = list.entries.back();
    list.entries.pop_back();
    list.unused_count = std::min(list.unused_count, list.entries.size());
    pool.free_bytes -= page_count * kPageBytes;
    return pages;
  }
  void* const data =
      is_aligned ? operator new(size, std::align_val_t{kPageBytes}) : operator new(size);
  return new PooledPages{{.release = release_pages},
                         static_cast<std::byte*>(data),
                         static_cast<uint32_t>(page_count),
                         is_aligned};
}

void trim_page_pool() {
  Pool& pool = get_pool();
  for (FreeList& list : pool.lists) {
    const std::lock_guard lock(list.mutex);
    for (PooledPages* const pages : std::span(list.entries).first(list.unused_count)) {
      pool.free_bytes -= pages->page_count * kPageBytes;
      free_pages(pages);
    }
    list.entries.erase(list.entries.begin(), list.entries.begin() + list.unused_count);
    list.unused_count = list.entries.size();
  }
}

size_t get_page_pool_bytes() { return get_pool().free_bytes; }

}  // namespace flowdisk
