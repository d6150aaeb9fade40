#pragma once

#include "runtime/event_loop.h"

namespace flowdisk {

/// Returns free heap memory to the kernel once it has stayed unused for several seconds. By itself,
/// jemalloc does so only while the process allocates.
class HeapTrimmer {
 public:
  explicit HeapTrimmer(EventLoop& loop);

 private:
  void trim_heap();

  Timer timer_;
};

}  // namespace flowdisk
