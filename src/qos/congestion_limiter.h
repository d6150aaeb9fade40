// Limits surplus traffic when the bottleneck is a network, a coordinator or a CPU. Their queues are
// first-in first-out, so a due fragment cannot overtake in them. The limiter keeps them short,
// which moves the backlog into a scheduler.
#pragma once

#include <optional>
#include <vector>

#include "base/types.h"
#include "qos/bottleneck_detector.h"
#include "qos/job_tag.h"

namespace flowdisk {

/// A token bucket at the rate that the bottleneck delivers, less the rate that drains its queue to
/// the target. It limits nothing until `BottleneckDetector` has confirmed a bottleneck.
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
  /// Records a request's units, risk and delay. Hosts send when replies reach them, so arrivals
  /// measure a bottleneck in either direction.
  void record_arrival(Time now, const JobTag& tag);
  /// Due traffic is charged too, and never waits.
  void charge(double units);
  /// Returns the earliest time at which surplus may be sent.
  Time get_ready_time(Time now);
  /// Returns the rate of the bottleneck in units per second, while it is congested.
  std::optional<double> get_capacity(Time now) const;
  /// Returns the highest units per second of about the last minute.
  double get_peak_throughput() const { return peak_throughput_; }
  /// Returns the units per second while a reservation is at risk and the delay stays long despite
  /// the limit.
  std::optional<double> get_overloaded_throughput(Time now) const;

 private:
  double get_floor_rate(Time now) const;
  bool is_reservation_at_risk(Time now) const;
  void update_rate(Time now, Duration delay);
  void update_throughput(double interval_seconds);
  void update_capacity(Time now, double step_seconds);
  void update_bottleneck_rate(Time now, Duration excess_delay, double step_seconds);

  Options options_;
  std::vector<Duration> delays_;
  Time interval_start_{};
  double delivered_units_ = 0;
  double charged_units_ = 0;
  Duration delay_{};
  bool is_limiting_ = false;
  std::optional<Time> tightening_time_;
  std::optional<double> device_rate_;
  BottleneckDetector detector_;
  Time limit_start_time_{};
  Time queue_time_{};
  Time congestion_time_{};
  double congested_seconds_ = 0;
  /// From here to `rate_`, all are units per second.
  double throughput_ = 0;
  double charged_rate_ = 0;
  double mean_throughput_ = 0;
  double peak_throughput_ = 0;
  double capacity_ = 0;
  double bottleneck_rate_ = 0;
  double rate_ = 0;
  double tokens_ = 0;
  Time refill_time_{};
};

}  // namespace flowdisk
