#pragma once

#include "runtime/event_loop.h"

namespace flowdisk {

/// Returns free heap memory to the kernel once it has stayed unused for several seconds. By itself,
/// the allocator returns it only in proportion to later deallocations.
class HeapTrimmer {
 public:
  explicit HeapTrimmer(EventLoop& loop);

 private:
  void check_heap();

  /// Of the consecutive checks that found unused memory.
  int excess_count_ = 0;
  Timer timer_;
};

}  // namespace flowdisk
