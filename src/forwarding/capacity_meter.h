// Measures the units per second that a forwarder can relay.
#pragma once

#include <deque>

#include "base/types.h"

namespace flowdisk {

/// The capacity is the throughput while the forwarder's own delay holds surplus back, whether its
/// network or its CPU causes that. Otherwise it is the throughput per busy second of the event
/// loop, which is a low estimate of the CPU's limit because batches grow with the load.
class CapacityMeter {
 public:
  /// Ends a period of some hundred milliseconds. `forwarded_units` and `busy_time` are cumulative.
  void end_period(Time now, uint64_t forwarded_units, Duration busy_time, bool is_limiting);
  /// Returns 0 while the capacity is unknown.
  double get_capacity() const;

 private:
  Time period_start_{};
  uint64_t forwarded_units_ = 0;
  Duration busy_time_{};
  /// Units per second in the latest periods: all, those with a queue, and per busy second.
  std::deque<double> rates_;
  std::deque<double> saturated_rates_;
  std::deque<double> busy_rates_;
  Time saturation_time_{};
};

}  // namespace flowdisk
