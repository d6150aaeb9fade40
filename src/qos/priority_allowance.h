#pragma once

#include <algorithm>

#include "qos/reservation_clock.h"

namespace flowdisk {

/// Selects the fragments of a reserved flow that use the priority connections. Their deadlines
/// alone cannot: the reservation clock refunds surplus, so a greedy flow is always nearly due.
class PriorityAllowance {
 public:
  /// Returns true, and charges `cost` policy units, if the fragment has priority. A due one always
  /// has. `reservation` is in units per second, and above 0.
  bool try_charge(Time now, double cost, double reservation, bool is_due) {
    if (!is_due && ready_time_ > now) {
      return false;
    }
    ready_time_ = std::max(ready_time_, now - kMaxLateness) +
                  from_seconds(cost / (kReservationMargin * reservation));
    return true;
  }

 private:
  Time ready_time_;
};

}  // namespace flowdisk
