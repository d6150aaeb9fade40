#pragma once

#include <algorithm>
#include <utility>

#include "base/types.h"

namespace flowdisk {

/// Bounds a flow's outstanding device units for fragments that are not due. Four fragments per
/// server keep the flow in every server's fair queue, and 20 ms of its rate cover the round trip.
/// After idle time the window starts small and grows with each completion: a storm that sent whole
/// windows at once would fill the network's queues before any limiter could react.
class FlowWindow {
 public:
  void record_completion(Time now, double units, bool is_congested) {
    const double elapsed = to_seconds(now - std::exchange(last_completion_time_, now));
    short_term_units_ = short_term_units_ / (1 + elapsed / kShortTermSeconds) + units;
    const double growth = (is_congested ? -units : units) / 2;
    long_term_units_ = std::max(0.0, long_term_units_ / (1 + elapsed / kLongTermSeconds) + growth);
  }

  /// Call when the flow sends with nothing outstanding.
  void restart_if_idle(Time now) {
    if (to_seconds(now - last_completion_time_) > kLongTermSeconds) {
      *this = {};
    }
  }

  double get_units(int server_count) const {
    return std::min(kUnitsPerServer * server_count + short_term_units_,
                    kInitialUnits + long_term_units_);
  }

 private:
  static constexpr double kUnitsPerServer = 4 * count_units(kMaxFragmentBytes);
  static constexpr double kInitialUnits = count_units(kMaxFragmentBytes);
  static constexpr double kShortTermSeconds = 0.02;
  static constexpr double kLongTermSeconds = 2;

  /// Completed units, decayed with the two time constants.
  double short_term_units_ = 0;
  double long_term_units_ = 0;
  Time last_completion_time_{};
};

}  // namespace flowdisk
