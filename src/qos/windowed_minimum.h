#pragma once

#include <algorithm>
#include <utility>

#include "base/types.h"

namespace flowdisk {

/// The smallest duration of the current and the previous period. A period lasts for `period` and
/// for `min_sample_count` samples at least.
class WindowedMinimum {
 public:
  WindowedMinimum(Duration period, uint32_t min_sample_count)
      : period_(period), min_sample_count_(min_sample_count) {}

  /// Returns the minimum, `value` included.
  Duration record_value(Time now, Duration value) {
    if (now >= period_end_ && missing_sample_count_ == 0) {
      previous_ = std::exchange(current_, value);
      period_end_ = now + period_;
      missing_sample_count_ = min_sample_count_;
    }
    missing_sample_count_ -= missing_sample_count_ > 0 ? 1 : 0;
    current_ = std::min(current_, value);
    return std::min(current_, previous_);
  }

  void clear() { *this = {period_, min_sample_count_}; }

 private:
  Duration period_;
  uint32_t min_sample_count_;
  Time period_end_{};
  uint32_t missing_sample_count_ = 0;
  Duration current_ = Duration::max();
  Duration previous_ = Duration::max();
};

}  // namespace flowdisk
