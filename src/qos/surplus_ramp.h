// Bounds how fast a node's surplus grows. A bottleneck outside the device shows only after a
// round trip through its own queue, by when a storm at the device's rate has delayed every
// reservation.
#pragma once

#include "base/types.h"

namespace flowdisk {

/// A token bucket for the surplus alone, so that it does not take the place of reserved flows that
/// it has slowed. Its rate doubles in about 70 ms. It limits nothing without due jobs, or if the
/// network has recently carried most of the device's rate.
class SurplusRamp {
 public:
  void set_device_rate(double units_per_second) { device_rate_ = units_per_second; }
  /// Counts the units of a started job that cross the network.
  void charge(double units, bool is_due);
  /// Returns the earliest time at which a surplus job may start.
  Time get_ready_time(Time now);

 private:
  void update_rate(Time now);

  Time update_time_{};
  /// Since `update_time_`.
  double due_units_ = 0;
  double surplus_units_ = 0;
  /// These six are units per second. A `rate_` of 0 limits nothing.
  double device_rate_ = 0;
  double due_rate_ = 0;
  double surplus_rate_ = 0;
  double peak_due_rate_ = 0;
  double peak_surplus_rate_ = 0;
  double rate_ = 0;
  double tokens_ = 0;
  Time unlimited_end_time_{};
};

}  // namespace flowdisk
