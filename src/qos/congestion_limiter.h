// Limits surplus traffic when the bottleneck is a network, a coordinator or a CPU. Their queues are
// first-in first-out, so a due fragment cannot overtake in them. The limiter keeps them short,
// which moves the backlog into a scheduler.
#pragma once

#include <optional>
#include <vector>

#include "base/types.h"

namespace flowdisk {

/// A token bucket at the rate that the bottleneck delivers, less the rate that drains its queue to
/// the target. It limits nothing until a long, lasting queue has proved that there is a bottleneck:
/// jitter does not fall with the rate, and would shut off all surplus.
class CongestionLimiter {
 public:
  struct Options {
    Duration target_delay{};
    /// The controlled quantile of the delays in one update interval.
    double quantile = 0.5;
    /// A delay that the limiter does not cause cannot push the rate below this fraction of the
    /// highest throughput of about the last minute.
    double min_peak_fraction = 0;
  };

  /// Callers wait at least this long, so that a high rate does not cost a wake-up per fragment.
  static constexpr Duration kMinWait = 250us;

  explicit CongestionLimiter(Options options) : options_(options) {}

  /// Lowers the target to `Options::target_delay`, from where it slowly rises again. A short queue
  /// costs throughput on a network with jitter, so it is worth it only for a reservation at risk.
  void tighten_target(Time now) { tightening_time_ = now; }
  Duration get_target(Time now) const;

  /// A network that recently carried the device's full rate needs a longer queue as proof.
  void set_device_rate(double units_per_second) { device_rate_ = units_per_second; }

  void record_delay(Time now, Duration delay);
  /// Counts units that have passed the bottleneck.
  void record_delivery(double units) { delivered_units_ += units; }
  /// Due traffic is charged too, and never waits.
  void charge(double units);
  /// Returns the earliest time at which surplus may be sent.
  Time get_ready_time(Time now);
  /// Returns the rate of the bottleneck in units per second, while it is congested.
  std::optional<double> get_capacity(Time now) const;

 private:
  Duration get_long_queue_delay() const;
  void update_rate(Time now, Duration delay);
  bool confirm_bottleneck(Time now, Duration delay);

  Options options_;
  std::vector<Duration> delays_;
  Time interval_start_{};
  double delivered_units_ = 0;
  bool is_limiting_ = false;
  std::optional<Time> tightening_time_;
  std::optional<double> device_rate_;
  std::optional<Time> long_queue_start_;
  Time confirmation_expiry_{};
  Time queue_time_{};
  Time congestion_time_{};
  double congested_seconds_ = 0;
  /// These five are units per second.
  double throughput_ = 0;
  double peak_throughput_ = 0;
  double capacity_ = 0;
  double bottleneck_rate_ = 0;
  double rate_ = 0;
  double tokens_ = 0;
  Time refill_time_{};
};

}  // namespace flowdisk
