// Tells a saturated network or CPU from one that merely has some latency.
#pragma once

#include "base/types.h"

namespace flowdisk {

/// By Little's law, `delay` times `units_per_second` is the mean length of the queue. A queue with
/// random arrivals and fixed service times holds this many units from a utilization of 90%.
inline bool is_saturated(Duration delay, double units_per_second) {
  constexpr double kMinQueuedUnits = 4;
  return to_seconds(delay) * units_per_second >= kMinQueuedUnits;
}

/// The same for a node that holds nothing back, where a shorter queue may be jitter: twice as many
/// fragments of the largest size wait.
inline bool has_long_queue(Duration delay, double units_per_second) {
  return is_saturated(delay, units_per_second / (2 * count_units(kMaxFragmentBytes)));
}

}  // namespace flowdisk
