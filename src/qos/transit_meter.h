// Measures the queueing delay between a host and one server, outside the server's device queue.
#pragma once

#include <algorithm>
#include <optional>

#include "qos/windowed_minimum.h"

namespace flowdisk {

class TransitMeter {
 public:
  /// `transit_time` is a request's round trip less its time in the server. Returns the delay of the
  /// standing queue: the minimum of the latest samples, which a late wake-up of a process does not
  /// raise, less twice the long-term minimum.
  Duration record_transit(Time now, Duration transit_time) {
    const Duration base_time = base_time_.record_value(now, transit_time);
    const Duration recent_time = recent_time_.record_value(now, transit_time);
    delay_ = std::max(Duration{}, recent_time - 2 * base_time);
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
  static constexpr Duration kDelayLifetime = 20ms;
  static constexpr Duration kReportInterval = 2ms;

  WindowedMinimum base_time_{30s, 1};
  WindowedMinimum recent_time_{10ms, 3};
  Duration delay_{};
  Time delay_expiry_{};
  Time next_report_time_{};
};

}  // namespace flowdisk
