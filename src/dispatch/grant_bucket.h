#pragma once

#include <algorithm>
#include <cmath>

#include "dispatch/dispatcher.h"
#include "qos/control_periods.h"
#include "qos/decaying_sum.h"

namespace flowdisk {

class GrantBucket {
 public:
  void set_grant(FlowGrant grant, Time now) {
    accrue(now);
    deficit_seconds_ = now < grant_.expiry ? deficit_seconds_ : 0;
    grant_ = grant;
  }
  void add_contended(Time now) { accrue(now); ++contended_count_; }
  void remove_contended(Time now) { accrue(now); --contended_count_; }
  void charge(double units, Time now) {
    static const double low = tune("F_LOW", -4);
    accrue(now);
    units_.add(now, units);
    const double rate = std::max(units_.get_rate(now) / 2, grant_.surplus_units);
    const double floor = contended_count_ > 0 ? low * get_tau() : std::min(0.0, deficit_seconds_);
    deficit_seconds_ = std::max(floor, deficit_seconds_ - units / rate);
  }
  double get_factor(Time now) const {
    return now < grant_.expiry ? std::exp2(deficit_seconds_ / get_tau()) : 1;
  }
  Duration get_wait_time() const { return wait_time_; }

 private:
  static double get_tau() { static const double tau = tune("F_TAU", 0.25); return tau; }
  void accrue(Time now) {
    const Duration elapsed = now - std::exchange(time_, now);
    if (contended_count_ > 0) {
      static const double high = tune("F_HIGH", 4);
      static const bool all = tune("F_BUSY", 0) > 0;
      deficit_seconds_ = std::min(high * get_tau(), deficit_seconds_ + to_seconds(elapsed));
      wait_time_ += all || deficit_seconds_ < (high - 0.5) * get_tau() ? elapsed : 0s;
    } else if (deficit_seconds_ < 0) {
      deficit_seconds_ = std::min(0.0, deficit_seconds_ + to_seconds(elapsed));
    }
  }

  FlowGrant grant_;
  DecayingSum units_{1s};
  double deficit_seconds_ = 0;
  uint32_t contended_count_ = 0;
  Time time_{};
  Duration wait_time_{};
};

}  // namespace flowdisk
