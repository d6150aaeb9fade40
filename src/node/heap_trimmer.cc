#include "node/heap_trimmer.h"

#include <jemalloc/jemalloc.h>

#include "base/page_pool.h"

// An arena for each thread, and cached blocks of up to 32 KiB, would take what `MemoryLimit` leaves
// to buffers and the index. See journal/server-speed.md.
const char* malloc_conf = "narenas:1,tcache_max:4096";

namespace flowdisk {
namespace {

constexpr Duration kTrimInterval = 2s;

}  // namespace

HeapTrimmer::HeapTrimmer(EventLoop& loop) : timer_(loop, [this] { trim_heap(); }) {
  timer_.start_after(kTrimInterval);
}

void HeapTrimmer::trim_heap() {
  timer_.start_after(kTrimInterval);
  trim_page_pool();
  mallctl("arena.0.decay", nullptr, nullptr, nullptr, 0);
}

}  // namespace flowdisk
