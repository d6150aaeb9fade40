#pragma once

#include <algorithm>
#include <utility>

#include "base/types.h"

namespace flowdisk {

/// Compares a flow's mean outstanding units with their recent peak, which is the best available
/// estimate of the client's queue depth. A flow that uses its whole depth slows down when latency
/// rises.
class DepthUsage {
 public:
  /// `outstanding_units` includes the `units` of the completed fragment.
  void record_completion(Time now, Duration latency, double units, double outstanding_units) {
    const double elapsed = to_seconds(now - std::exchange(last_completion_time_, now));
    // Little's law.
    mean_units_ =
        (mean_units_ + units * to_seconds(latency) / kMeanSeconds) / (1 + elapsed / kMeanSeconds);
    peak_units_ = std::max(outstanding_units, peak_units_ / (1 + elapsed / kPeakSeconds));
  }

  bool is_high() const { return mean_units_ > kHighFraction * peak_units_; }

 private:
  static constexpr double kMeanSeconds = 0.05;
  static constexpr double kPeakSeconds = 30;
  static constexpr double kHighFraction = 0.8;

  double mean_units_ = 0;
  double peak_units_ = 0;
  Time last_completion_time_{};
};

}  // namespace flowdisk
