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
  /// Adds a term that has accrued at `level` per second for the `duration` up to `now`.
  void add_level(Time now, double level, Duration duration) {
    add(now, level * period_seconds_ * (1 - compute_decay(duration)));
  }
  double get_sum(Time now) const { return sum_ * compute_decay(now - time_); }
  /// Per second.
  double get_rate(Time now) const { return get_sum(now) / period_seconds_; }

 private:
  double compute_decay(Duration duration) const {
    // The first terms of the exponential series, which cost no library call.
    const double periods = to_seconds(duration) / period_seconds_;
    return 1 / (1 + periods * (1 + periods / 2));
  }

  double period_seconds_;
  double sum_ = 0;
  Time time_{};
};

}  // namespace flowdisk
