// Measures the queueing delay between a host and one server, outside the server's device queue.
#pragma once

#include <algorithm>
#include <optional>
#include <utility>

#include "base/types.h"

namespace flowdisk {

class TransitMeter {
 public:
  /// `transit_time` is a request's round trip less its time in the server. Returns the queueing
  /// delay: the part above twice the recent minimum, which allows for ordinary jitter.
  Duration record_transit(Time now, Duration transit_time) {
    if (now >= period_end_) {
      previous_minimum_ = std::exchange(minimum_, Duration::max());
      period_end_ = now + kMinimumPeriod;
    }
    minimum_ = std::min(minimum_, transit_time);
    delay_ = std::max(Duration{}, transit_time - 2 * std::min(minimum_, previous_minimum_));
    delay_expiry_ = now + kDelayLifetime;
    return delay_;
  }

  /// Returns the latest delay for the server: each value once, and one per `kReportInterval` at
  /// most, so that one busy host cannot outvote the others.
  std::optional<Duration> take_report(Time now) {
    if (now >= delay_expiry_ || now < next_report_time_) {
      return std::nullopt;
    }
    delay_expiry_ = now;
    next_report_time_ = now + kReportInterval;
    return delay_;
  }

 private:
  static constexpr Duration kMinimumPeriod = 30s;
  static constexpr Duration kDelayLifetime = 20ms;
  static constexpr Duration kReportInterval = 2ms;

  Duration minimum_ = Duration::max();
  Duration previous_minimum_ = Duration::max();
  Time period_end_{};
  Duration delay_{};
  Time delay_expiry_{};
  Time next_report_time_{};
};

}  // namespace flowdisk
