// Tells a saturated network or CPU from one that merely has some latency.
#pragma once

#include "base/types.h"

namespace flowdisk {

/// A queue with random arrivals and fixed service times is this long from a utilization of 90%.
inline constexpr double kSaturatedQueueLength = 4;

/// By Little's law, `delay` times `units_per_second` is the mean length of the queue.
inline bool is_saturated(Duration delay, double units_per_second) {
  return to_seconds(delay) * units_per_second >= kSaturatedQueueLength;
}

}  // namespace flowdisk
