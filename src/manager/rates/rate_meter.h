#pragma once

#include <cmath>
#include <cstdint>

#include "base/types.h"

namespace flowdisk {

/// Returns the growth of a cumulative counter. A counter that fell has restarted from 0.
constexpr uint64_t get_increase(uint64_t before, uint64_t after) {
  return after >= before ? after - before : after;
}

/// Returns the weight of a sample that covers `interval` in an exponential moving average.
inline double get_sample_weight(Duration interval, Duration time_constant) {
  return 1 - std::exp(-to_seconds(interval) / to_seconds(time_constant));
}

/// The smoothed rate of a cumulative counter.
class RateMeter {
 public:
  explicit RateMeter(Duration time_constant = 1s) : time_constant_(time_constant) {}

  /// Returns the increase since the previous sample.
  uint64_t add_sample(Time now, uint64_t count) {
    if (has_sample_ && now <= time_) {
      return 0;
    }
    const uint64_t increase = has_sample_ ? get_increase(count_, count) : 0;
    if (has_sample_) {
      const double weight = get_sample_weight(now - time_, time_constant_);
      latest_rate_ = increase / to_seconds(now - time_);
      rate_ = std::lerp(rate_, latest_rate_, weight);
    }
    increase_time_ = increase > 0 ? now : increase_time_;
    has_sample_ = true;
    time_ = now;
    count_ = count;
    return increase;
  }

  double get_rate() const { return rate_; }
  /// Between the two latest samples.
  double get_latest_rate() const { return latest_rate_; }
  Time get_last_increase_time() const { return increase_time_; }

 private:
  Duration time_constant_;
  bool has_sample_ = false;
  Time time_;
  Time increase_time_ = Time::min();
  uint64_t count_ = 0;
  double rate_ = 0;
  double latest_rate_ = 0;
};

}  // namespace flowdisk
