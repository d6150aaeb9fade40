#pragma once

#include <algorithm>

#include "dispatch/dispatcher.h"
#include "qos/control_periods.h"

namespace flowdisk {

/// The token bucket of a flow's grant, in device units. A fragment may overdraw it, so a flow that
/// was idle starts at once however small its grant is. An expired grant constrains nothing.
class GrantBucket {
 public:
  static constexpr Duration kBurstTime = 250ms;
  /// No grant is lower, so that no error of the manager can stall a flow.
  static constexpr double kMinSurplusUnits = 64;

  void set_grant(FlowGrant grant, Time now) {
    const bool was_expired = now >= grant_.expiry;
    refill(now);
    grant_ = {std::max(grant.surplus_units, kMinSurplusUnits), grant.expiry};
    if (was_expired) {
      units_ = get_burst_units();
    }
  }

  /// Returns the earliest time at which a fragment may leave.
  Time get_ready_time(Time now) {
    refill(now);
    if (units_ >= 0 || now >= grant_.expiry) {
      return now;
    }
    const double wait_seconds = -units_ / grant_.surplus_units;
    return wait_seconds < to_seconds(grant_.expiry - now) ? now + from_seconds(wait_seconds) + 1us
                                                          : grant_.expiry;
  }

  void charge(double units) { 
    static const double debt = tune("F_DEBT", 0.25);
    units_ = std::max(units_, -debt * grant_.surplus_units) - units; }
  /// Takes back the charge of a fragment that was served under the reservation.
  void refund(double units) { units_ += units; }

 private:
  double get_burst_units() const { return grant_.surplus_units * to_seconds(kBurstTime); }

  void refill(Time now) {
    const double new_units = grant_.surplus_units * to_seconds(now - refill_time_);
    units_ = std::min(get_burst_units(), units_ + new_units);
    refill_time_ = now;
  }

  FlowGrant grant_;
  double units_ = 0;
  Time refill_time_{};
};

}  // namespace flowdisk
