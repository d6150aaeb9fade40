// Experiment: parameters that a benchmark changes while the nodes run.
#pragma once
#include <fcntl.h>
#include <sys/mman.h>

#include <cstdlib>

namespace flowdisk {
enum Knob { kUtil, kThreads, kPool, kSndbuf, kCubic, kWindow, kBatches, kNoContention, kNoCopy, kServerUtil, kUnixInline, kDuration };
inline int get_knob(Knob knob, int default_value = 0) {
  static const volatile int* const values = getenv("KNOBS") ? static_cast<int*>(mmap(nullptr, 4096, PROT_READ, MAP_SHARED, open(getenv("KNOBS"), O_RDONLY), 0)) : nullptr;
  return values != nullptr && values[knob] != 0 ? values[knob] : default_value;
}
}  // namespace flowdisk
