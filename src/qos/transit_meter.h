// Measures the queueing delay between a host and one server, outside the server's own queues.
#pragma once

#include <algorithm>
#include <optional>
#include <utility>

#include "qos/control_periods.h"

namespace flowdisk {

class TransitMeter {
 public:
  struct Report {
    Duration delay{};
    /// The request used a surplus connection.
    bool is_surplus = true;
  };

  /// The transit time is a request's round trip less its time in the server. Returns its excess
  /// over the shortest one.
  Duration record_reply(Time now, Duration transit_time, bool is_surplus) {
    shortest_time_ = std::min(shortest_time_, transit_time);
    const Duration delay = transit_time - shortest_time_;
    // Priority requests can be few among the surplus, which must not displace their delays.
    if (!is_surplus || report_.is_surplus || now >= report_expiry_) {
      report_ = {delay, is_surplus};
      report_expiry_ = now + kAveragingTime;
    }
    return delay;
  }

  /// Returns the latest delay for the server, unless it is out of date. Each value is reported
  /// once, and at a bounded rate, so that one busy host cannot outvote the others.
  std::optional<Report> take_report(Time now) {
    if (now >= report_expiry_ || now < next_report_time_) {
      return std::nullopt;
    }
    report_expiry_ = now;
    next_report_time_ = now + kReportInterval;
    return report_;
  }

 private:
  static constexpr Duration kReportInterval = 2ms;

  Duration shortest_time_ = Duration::max();
  Report report_;
  Time report_expiry_{};
  Time next_report_time_{};
};

}  // namespace flowdisk
