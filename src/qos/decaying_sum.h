#pragma once

#include <algorithm>

#include "base/types.h"

namespace flowdisk {

/// A sum whose terms decay with the time constant `period`. It approximates the sum over the latest
/// `period`.
class DecayingSum {
 public:
  explicit DecayingSum(Duration period) : period_seconds_(to_seconds(period)) {}

  /// The sum never becomes negative.
  void add(Time now, double term) {
    sum_ = std::max(0.0, get_sum(now) + term);
    time_ = now;
  }
  double get_sum(Time now) const {
    // The first terms of the exponential series, which cost no library call.
    const double periods = to_seconds(now - time_) / period_seconds_;
    return sum_ / (1 + periods * (1 + periods / 2));
  }
  /// Per second.
  double get_rate(Time now) const { return get_sum(now) / period_seconds_; }

 private:
  double period_seconds_;
  double sum_ = 0;
  Time time_{};
};

}  // namespace flowdisk
