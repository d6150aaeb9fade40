#pragma once

#include <thread>

#include "base/types.h"

namespace flowdisk {

/// Returns false if `is_done` has not returned true within `timeout`.
bool poll_until(const auto& is_done, Duration timeout, Duration interval = 5ms) {
  const Time start = std::chrono::steady_clock::now();
  while (!is_done()) {
    if (std::chrono::steady_clock::now() - start >= timeout) {
      return false;
    }
    std::this_thread::sleep_for(interval);
  }
  return true;
}

}  // namespace flowdisk
