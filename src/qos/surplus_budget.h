// The rate of surplus that one bottleneck admits: a server, a forwarder or a host. Their networks
// and run queues are first-in first-out, so only less surplus can shorten a reserved flow's wait.
#pragma once

#include <limits>
#include <optional>

#include "protocol/frame.h"
#include "qos/delay_meter.h"
#include "qos/recent_maximum.h"
#include "qos/reservation_clock.h"
#include "qos/token_bucket.h"

namespace flowdisk {

/// Light disks need up to `kFloorFraction`, and would queue in a rate of just that. This is all
/// that P5 leaves unreserved.
inline constexpr double kLightFraction = 0.1;

/// A token bucket whose rate holds the node's own queueing delay at the longest that the reserved
/// flows can absorb, and keeps a floor. docs/qos.md gives the model.
class SurplusBudget {
 public:
  /// A guess at the node's capacity. On an idle node, the surplus starts from a fraction of it.
  void set_nominal_rate(double units_per_second) { nominal_rate_ = units_per_second; }
  /// What the node can deliver by another measure, although it may never have done so.
  void set_estimated_capacity(double units_per_second) { estimated_capacity_ = units_per_second; }

  /// A queueing delay that one request met at this node, as far as its observer can tell.
  void record_delay(Duration delay, bool is_surplus) {
    meter_.record_transit_delay(delay, is_surplus);
  }
  void record_service_time(Time now, Duration time) { meter_.record_service_time(now, time); }
  void record_headroom(Time now, Headroom headroom, bool is_beyond_reach);

  /// Returns the earliest time at which surplus may pass. The caller has some.
  Time get_ready_time(Time now);
  /// Due units are counted, and never wait.
  void charge(Time now, double units, bool is_due);

  /// Returns the median of the latest delays.
  Duration get_delay() const { return from_seconds(meter_.get_transit_delay()); }
  /// Returns the units per second of due jobs, and of all jobs.
  double get_due_rate(Time now) const { return due_trend_.get_rate(now); }
  double get_throughput(Time now) const { return throughput_trend_.get_rate(now); }
  /// Returns the units per second that the surplus gets while due jobs leave that much. It always
  /// gets a quarter. Throttling cannot lower it.
  double get_floor_rate() const { return std::max(1.0, kFloorFraction * get_capacity()); }
  /// Light and overdue jobs outrank reservations and ask for little, so their rates are fractions
  /// of this, and do not wait until the node has shown its capacity.
  double get_assumed_capacity() const { return std::max(get_capacity(), nominal_rate_); }
  /// Returns true if this node's delay has held surplus back within about the last second.
  bool is_limiting(Time now) const { return limit_time_ > now - kTrendTime; }
  /// Returns true if the delay has cut the surplus to its floor within about the last second.
  bool was_at_floor(Time now) const { return floor_time_ > now - kTrendTime; }
  /// Returns true while this node delays a late flow beyond its bound even without surplus.
  bool is_overloaded(Time now) const { return overload_time_ > now - kTrendTime; }

 private:
  /// What one flow asks of this node's delay. The strictest has the highest order.
  struct DelayTarget {
    double seconds = std::numeric_limits<double>::infinity();
    /// The error of the delay counts relative to this.
    double scale_seconds = std::numeric_limits<double>::infinity();
    /// From 0 to 1, as the flow's lateness grows beyond its target.
    double urgency = 0;

    bool operator<(const DelayTarget& other) const { return seconds > other.seconds; }
  };

  double get_capacity() const { return std::max({1.0, peak_throughput_, estimated_capacity_}); }
  void update_rate(Time now);
  void update_use(Time now, Duration elapsed);
  void update_idle_delay(Time now, double step_seconds);
  /// These two return bounds on the rate.
  double follow_target(Time now, const DelayTarget& target, double step_seconds);
  double follow_use(Time now, const DelayTarget& target, double step_seconds);

  double nominal_rate_ = 0;
  double estimated_capacity_ = 0;
  DelayMeter meter_;
  RecentMaximum<DelayTarget> target_{kHeadroomTime};
  /// The seconds of delay that remain without surplus. 0 until the floor has shown them.
  double idle_delay_ = 0;

  /// Charged since `update_time_`.
  double new_due_units_ = 0;
  double new_surplus_units_ = 0;
  Time update_time_{};
  DecayingSum due_units_{kMaxLateness};
  DecayingSum surplus_units_{kMaxLateness};
  DecayingSum due_trend_{kTrendTime};
  DecayingSum throughput_trend_{kTrendTime};

  /// The surplus rate at which the delay neither grows nor shrinks, while a delay shows it.
  std::optional<double> balanced_rate_;
  /// The fraction of the throughput by which the surplus may exceed its recent use.
  double growth_ = 0;
  /// The highest value of `throughput_trend_`.
  double peak_throughput_ = 0;
  double min_rate_ = 1;
  double rate_ = 0;
  bool is_rate_from_delay_ = false;
  TokenBucket bucket_;

  /// The latest times at which: surplus waited; it waited because of the delay; the delay exceeded
  /// its target; and the delay without surplus exceeded a flow's bound.
  Time wait_time_ = Time::min();
  Time limit_time_ = Time::min();
  Time excess_time_ = Time::min();
  Time shortfall_time_ = Time::min();
  Time overload_time_ = Time::min();
  /// The latest time at which the delay allowed no more than `min_rate_`.
  Time floor_time_ = Time::min();
};

}  // namespace flowdisk
