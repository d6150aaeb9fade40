// Measures the queueing delay between a host and one server, outside the server's device queue.
#pragma once

#include <algorithm>
#include <optional>
#include <utility>

#include "qos/windowed_minimum.h"

namespace flowdisk {

class TransitMeter {
 public:
  /// The transit time is a request's round trip less its time in the server. Returns the delay of
  /// the standing queue: the minimum of the latest samples, which a late wake-up of a process does
  /// not raise, less the long-term minimum and an allowance for jitter.
  Duration record_reply(Time now, Time send_time, uint64_t residence_ns) {
    const Duration round_trip = now - send_time;
    const Duration transit_time =
        round_trip - Duration(std::min<uint64_t>(residence_ns, round_trip.count()));
    const Duration base_time = base_time_.record_value(now, transit_time);
    // Hosts that rarely use a server would otherwise report the delay of seconds ago, and at the
    // onset of a storm they are the majority.
    if (now - std::exchange(reply_time_, now) > kSampleLifetime) {
      recent_time_.clear();
    }
    transit_time_ = recent_time_.record_value(now, transit_time);
    delay_ =
        std::max(Duration{}, transit_time_ - base_time - std::min(base_time, kMaxJitterAllowance));
    delay_expiry_ = now + kDelayLifetime;
    return delay_;
  }

  /// Returns the minimum of the latest transit times.
  Duration get_transit_time() const { return transit_time_; }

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
  static constexpr Duration kSampleLifetime = 20ms;
  static constexpr Duration kMaxJitterAllowance = 2ms;
  static constexpr Duration kDelayLifetime = 20ms;
  static constexpr Duration kReportInterval = 2ms;

  WindowedMinimum base_time_{30s, 1};
  WindowedMinimum recent_time_{10ms, 3};
  Time reply_time_{};
  Duration transit_time_{};
  Duration delay_{};
  Time delay_expiry_{};
  Time next_report_time_{};
};

}  // namespace flowdisk
