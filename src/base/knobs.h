// Experiment: parameters that a benchmark changes at run time, in a shared file.
#pragma once
#include <fcntl.h>
#include <sys/mman.h>
#include <cstdlib>
namespace flowdisk {
inline int get_knob(int index, int fallback) {
  static const volatile int* const values = []() -> int* {
    const char* path = std::getenv("FLOWDISK_KNOBS");
    return path ? static_cast<int*>(mmap(nullptr, 4096, PROT_READ, MAP_SHARED, open(path, O_RDONLY), 0)) : nullptr;
  }();
  const int value = values ? values[index] : -1;
  return value < 0 ? fallback : value;
}
}
