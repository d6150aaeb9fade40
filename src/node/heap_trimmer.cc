#include "node/heap_trimmer.h"

#include <gperftools/malloc_extension.h>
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
  size_t allocated_bytes = 0;
  MallocExtension::instance()->GetNumericProperty("generic.current_allocated_bytes",
                                                  &allocated_bytes);
  return resident_bytes > 2 * allocated_bytes + kMinExcessBytes;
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
    MallocExtension::instance()->ReleaseFreeMemory();
  }
}

}  // namespace flowdisk
