// Measures the queueing delay between a host and one server, outside the server's own queues.
#pragma once

#include <algorithm>
#include <optional>
#include <utility>

#include "qos/control_periods.h"

namespace flowdisk {

class TransitMeter {
 public:
  /// The transit time is a request's round trip less its time in the server. Returns its excess
  /// over the shortest one.
  Duration record_reply(Time now, Duration transit_time) {
    shortest_time_ = std::min(shortest_time_, transit_time);
    delay_ = transit_time - shortest_time_;
    delay_expiry_ = now + kAveragingTime;
    return delay_;
  }

  /// Returns the latest delay for the server, unless it is out of date. Each value is reported
  /// once, and at a bounded rate, so that one busy host cannot outvote the others.
  std::optional<Duration> take_report(Time now) {
    if (now >= delay_expiry_ || now < next_report_time_) {
      return std::nullopt;
    }
    delay_expiry_ = now;
    next_report_time_ = now + kReportInterval;
    return delay_;
  }

 private:
  static constexpr Duration kReportInterval = 2ms;

  Duration shortest_time_ = Duration::max();
  Duration delay_{};
  Time delay_expiry_{};
  Time next_report_time_{};
};

}  // namespace flowdisk
