#include "linux/loop/heap_trimmer.h"

#include <malloc.h>
#include <unistd.h>

#include <fstream>

#include "base/page_pool.h"

namespace flowdisk {
namespace {

constexpr Duration kCheckInterval = 2s;
/// A busy process reuses its free memory within this many checks, and is not trimmed.
constexpr int kMinExcessCount = 4;
constexpr uint64_t kMinExcessBytes = 32 * kMiB;

uint64_t read_anonymous_resident_bytes() {
  uint64_t total_pages = 0;
  uint64_t resident_pages = 0;
  uint64_t shared_pages = 0;
  std::ifstream("/proc/self/statm") >> total_pages >> resident_pages >> shared_pages;
  return (resident_pages - shared_pages) * sysconf(_SC_PAGESIZE);
}

bool has_excess_memory() {
  const uint64_t resident_bytes = read_anonymous_resident_bytes();
  if (resident_bytes < kMinExcessBytes) {
    return false;
  }
  const struct mallinfo2 heap = mallinfo2();
  return resident_bytes > 2 * (heap.uordblks + heap.hblkhd) + kMinExcessBytes;
}

}  // namespace

HeapTrimmer::HeapTrimmer(EventLoop& loop) : timer_(loop, [this] { check_heap(); }) {
  timer_.start_after(kCheckInterval);
}

void HeapTrimmer::check_heap() {
  timer_.start_after(kCheckInterval);
  trim_page_pool();
  excess_count_ = has_excess_memory() ? excess_count_ + 1 : 0;
  if (excess_count_ == kMinExcessCount) {
    excess_count_ = 0;
    malloc_trim(0);
  }
}

}  // namespace flowdisk
