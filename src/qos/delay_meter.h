// Estimates the queueing delay that one node adds to every request that passes it.
#pragma once

#include <optional>
#include <vector>

#include "qos/control_periods.h"
#include "qos/decaying_sum.h"

namespace flowdisk {

/// The median of the latest samples, in seconds.
class RecentMedian {
 public:
  /// The value ends after `lifetime` without a sample.
  explicit RecentMedian(Duration lifetime) : lifetime_(lifetime) {}

  void add_sample(Duration sample);
  void drop_samples() { samples_.clear(); }
  void update_value(Time now);
  std::optional<double> get_value() const { return value_; }

 private:
  Duration lifetime_;
  std::vector<Duration> samples_;
  Time time_{};
  std::optional<double> value_;
};

/// A queue of the node delays all of its peers, and a queue of one peer does not. The node's part
/// of the transit delays is therefore their median.
class DelayMeter {
 public:
  void record_transit_delay(Duration delay, bool is_surplus);
  /// The time that the device and the loop took for a due job, from its start.
  void record_service_time(Time now, Duration time);
  /// Ends an interval of length `elapsed`.
  void update_delays(Time now, Duration elapsed);

  /// These four return seconds. The last two include the excess over the shortest service time.
  double get_transit_delay() const { return transit_delay_.get_value().value_or(0); }
  /// A busy event loop lets priority requests pass the surplus in its sockets. A link does not.
  std::optional<double> get_priority_delay() const { return priority_delay_.get_value(); }
  double get_delay() const { return delay_; }
  /// Averages as a flow's headroom does.
  double get_mean_delay() const { return mean_delay_; }

 private:
  RecentMedian transit_delay_{kMaxLateness};
  RecentMedian priority_delay_{kTrendTime};
  DecayingSum service_count_{kAveragingTime};
  DecayingSum service_seconds_{kAveragingTime};
  Duration shortest_service_time_ = Duration::max();
  double delay_ = 0;
  double mean_delay_ = 0;
};

}  // namespace flowdisk
