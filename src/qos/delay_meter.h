// Estimates the queueing delay that one node adds to every request that passes it.
#pragma once

#include <vector>

#include "qos/control_periods.h"
#include "qos/decaying_sum.h"

namespace flowdisk {

/// A queue of the node delays all of its peers, and a queue of one peer does not. The node's part
/// of the transit delays is therefore their median.
class DelayMeter {
 public:
  void record_transit_delay(Duration delay);
  /// The time that the device and the loop took for a due job, from its start.
  void record_service_time(Time now, Duration time);
  /// Ends an interval of length `elapsed`.
  void update_delays(Time now, Duration elapsed);

  /// These three return seconds. The last two include the excess over the shortest service time.
  double get_transit_delay() const { return transit_delay_; }
  double get_delay() const { return delay_; }
  /// Averages as a flow's headroom does.
  double get_mean_delay() const { return mean_delay_; }

 private:
  std::vector<Duration> samples_;
  Time median_time_{};
  DecayingSum service_count_{kAveragingTime};
  DecayingSum service_seconds_{kAveragingTime};
  Duration shortest_service_time_ = Duration::max();
  double transit_delay_ = 0;
  double delay_ = 0;
  double mean_delay_ = 0;
};

}  // namespace flowdisk
