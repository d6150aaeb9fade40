#pragma once

#include <algorithm>

#include "base/types.h"

namespace flowdisk {

/// The largest value that was recorded in the current or the previous period, or `Value{}`.
template <typename Value>
class RecentMaximum {
 public:
  explicit RecentMaximum(Duration period) : period_(period) {}

  void record_value(Time now, Value value) {
    if (now >= period_end_) {
      previous_ = get_value(now);
      current_ = {};
      period_end_ = now + period_;
    }
    current_ = std::max(current_, value);
  }

  Value get_value(Time now) const {
    if (now < period_end_) {
      return std::max(current_, previous_);
    }
    return now < period_end_ + period_ ? current_ : Value{};
  }

 private:
  Duration period_;
  Time period_end_{};
  Value current_{};
  Value previous_{};
};

}  // namespace flowdisk
