// Limits surplus traffic when the bottleneck is a network, a coordinator or a CPU. Their queues are
// first-in first-out, so a due fragment cannot overtake in them. The limiter keeps them short,
// which moves the backlog into a scheduler.
#pragma once

#include <vector>

#include "base/types.h"

namespace flowdisk {

/// A token bucket whose rate a proportional-integral controller sets from the queueing delay in
/// transit. It limits nothing until that delay exceeds the target.
class CongestionLimiter {
 public:
  struct Options {
    Duration target_delay{};
    /// The controlled quantile of the delays in one update interval.
    double quantile = 0.5;
  };

  /// Callers wait at least this long, so that a high rate does not cost a wake-up per fragment.
  static constexpr Duration kMinWait = 250us;

  explicit CongestionLimiter(Options options) : options_(options) {}

  void record_delay(Time now, Duration delay);
  /// Due traffic is charged too, and never waits.
  void charge(double units);
  /// Returns the earliest time at which surplus may be sent.
  Time get_ready_time(Time now);
  /// Returns true while the delay shows a standing queue.
  bool is_congested(Time now) const { return now < congestion_expiry_; }

 private:
  void update_rate(Time now, Duration delay);

  Options options_;
  std::vector<Duration> delays_;
  Time interval_start_{};
  double interval_units_ = 0;
  /// Units per second: smoothed, and the slowly decaying maximum of that.
  double throughput_ = 0;
  double peak_throughput_ = 0;

  bool is_limiting_ = false;
  Time last_low_delay_time_{};
  Time last_queue_time_{};
  Time congestion_expiry_{};
  /// The controller's integral term: its estimate of the bottleneck's rate.
  double bottleneck_rate_ = 0;
  double rate_ = 0;
  double tokens_ = 0;
  Time refill_time_{};
};

}  // namespace flowdisk
