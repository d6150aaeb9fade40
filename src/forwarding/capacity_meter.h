// Measures the units per second that a forwarder can relay.
#pragma once

#include <deque>

#include "base/types.h"

namespace flowdisk {

/// The capacity is the throughput while a queue stands at the forwarder, whether its network or its
/// CPU causes that. Without a recent queue, it is the throughput per busy second of the event loop,
/// which is a low estimate of the CPU's limit because batches grow with the load.
class CapacityMeter {
 public:
  /// `total_delay` is the queueing delay between a host and a server, and `server_side_delay` its
  /// part between the forwarder and that server. Only a queue of the forwarder delays both parts.
  void record_delay(Duration total_delay, Duration server_side_delay);
  /// Ends a period of some hundred milliseconds. `forwarded_units` and `busy_time` are cumulative.
  void end_period(Time now, uint64_t forwarded_units, Duration busy_time);
  /// Returns 0 while the capacity is unknown.
  double get_capacity() const;

 private:
  Time period_start_{};
  uint64_t forwarded_units_ = 0;
  Duration busy_time_{};
  uint64_t delay_count_ = 0;
  uint64_t queued_count_ = 0;
  /// Units per second in the latest periods: all, those with a queue, and per busy second.
  std::deque<double> rates_;
  std::deque<double> saturated_rates_;
  std::deque<double> busy_rates_;
  Time saturation_time_{};
};

}  // namespace flowdisk
