#pragma once

#include <algorithm>
#include <utility>

#include "base/types.h"

namespace flowdisk {

/// Compares a flow's mean count of outstanding fragments with its recent peak, which is the best
/// available estimate of the client's queue depth. A flow that uses its whole depth slows down when
/// latency rises.
class DepthUsage {
 public:
  /// `outstanding_count` includes the completed fragment.
  void record_completion(Time now, Duration latency, double outstanding_count) {
    const double elapsed = to_seconds(now - std::exchange(last_completion_time_, now));
    // Little's law.
    mean_count_ = (mean_count_ + to_seconds(latency) / kMeanSeconds) / (1 + elapsed / kMeanSeconds);
    peak_count_ = std::max(outstanding_count, peak_count_ / (1 + elapsed / kPeakSeconds));
  }

  bool is_high() const { return mean_count_ > kHighFraction * peak_count_; }

 private:
  static constexpr double kMeanSeconds = 0.05;
  static constexpr double kPeakSeconds = 10;
  static constexpr double kHighFraction = 0.8;

  double mean_count_ = 0;
  double peak_count_ = 0;
  Time last_completion_time_{};
};

}  // namespace flowdisk
