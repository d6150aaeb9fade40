#pragma once

#include "base/types.h"

namespace flowdisk::load {

inline Duration read_monotonic_clock() {
  return std::chrono::steady_clock::now().time_since_epoch();
}

inline double read_unix_time() {
  return to_seconds(std::chrono::system_clock::now().time_since_epoch());
}

}  // namespace flowdisk::load
