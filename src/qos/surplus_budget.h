// The rate of surplus that one bottleneck admits: a server, a forwarder or a host. Their networks
// and run queues are first-in first-out, so only less surplus can shorten a reserved flow's wait.
#pragma once

#include <optional>
#include <vector>

#include "protocol/frame.h"
#include "qos/control_periods.h"
#include "qos/decaying_sum.h"
#include "qos/recent_maximum.h"

namespace flowdisk {

/// A token bucket whose rate holds the node's own queueing delay at the longest that the reserved
/// flows can absorb. docs/qos.md gives the model.
class SurplusBudget {
 public:
  /// After idle time, the surplus starts from a quarter of `units_per_second`.
  void set_nominal_rate(double units_per_second) { nominal_rate_ = units_per_second; }
  double get_nominal_rate() const { return nominal_rate_; }

  /// A queueing delay that one request met at this node, as far as its observer can tell.
  void record_delay(Duration delay);
  /// The time that the device and the loop took for a due job, from its start.
  void record_service_time(Time now, Duration time);
  void record_headroom(Time now, Headroom headroom);

  /// Returns the earliest time at which surplus may pass. The caller has some.
  Time get_ready_time(Time now);
  /// Due units are counted, and never wait.
  void charge(Time now, double units, bool is_due);

  /// Returns the median of the latest delays.
  Duration get_delay() const { return from_seconds(median_delay_); }
  /// Returns the units per second of due jobs, and of all jobs.
  double get_due_rate(Time now) const { return due_trend_.get_rate(now); }
  double get_throughput(Time now) const { return throughput_trend_.get_rate(now); }
  /// Returns true if this node's delay has held surplus back within about the last second.
  bool is_limiting(Time now) const { return limit_time_ > now - kTrendTime; }
  /// Returns true while this node delays a late flow beyond its bound even without surplus.
  bool is_overloaded(Time now) const { return overload_time_ > now - kTrendTime; }

 private:
  /// The strictest signal has the highest order.
  struct DelayTarget {
    double seconds = std::numeric_limits<double>::infinity();
    /// The latency bound of the flow that set it.
    double scale_seconds = 0;
    double urgency = 0;

    bool operator<(const DelayTarget& other) const { return seconds > other.seconds; }
  };

  void update_rate(Time now);
  void update_delay(Time now, double elapsed_seconds);

  double nominal_rate_ = 0;

  std::vector<Duration> delays_;
  DecayingSum service_count_{kAveragingTime};
  DecayingSum service_seconds_{kAveragingTime};
  Duration shortest_service_time_ = Duration::max();
  Time median_time_{};
  /// These four are seconds. The last three include the service time.
  double median_delay_ = 0;
  double delay_ = 0;
  double mean_delay_ = 0;
  /// What remains of the delay without surplus.
  double idle_delay_ = 0;
  RecentMaximum<DelayTarget> target_{from_seconds(tune("T_HOLD", 0.05))};

  DecayingSum due_units_{from_seconds(tune("T_USE", 0.1))};
  DecayingSum surplus_units_{from_seconds(tune("T_USE", 0.1))};
  DecayingSum due_trend_{kTrendTime};
  DecayingSum throughput_trend_{kTrendTime};
  /// Charged since `update_time_`.
  double new_due_units_ = 0;
  double new_surplus_units_ = 0;
  Time update_time_{};

  /// The surplus rate at which the delay neither grows nor shrinks; none before it is known.
  std::optional<double> balanced_rate_;
  Time excess_time_{};
  double rate_ = 0;
  bool is_rate_from_delay_ = false;
  double tokens_ = 0;
  Time refill_time_{};
  Time limit_time_ = Time::min();
  Time shortfall_time_ = Time::min();
  Time overload_time_ = Time::min();
};

}  // namespace flowdisk
