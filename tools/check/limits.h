// P4: no flow exceeds its IOPS limit or bandwidth cap over any 5-second window.
#pragma once

#include "check/record.h"

namespace flowdisk::check {

inline constexpr Duration kWindowLength = 5s;

struct LimitResult {
  /// One window ends at each completion, for the limit and for the bandwidth cap.
  uint64_t window_count = 0;
  uint64_t exceeded_count = 0;
  /// The highest ratio of a window's total to its budget, and the end of that window.
  double peak_ratio = 0;
  double peak_time = 0;
};

/// A request that costs more than a window's budget is left out of the windows. It must instead
/// wait for its whole cost, after its arrival and after the previous such request.
LimitResult check_limits(const DiskRecord& disk);

}  // namespace flowdisk::check
