// Holds a flow to its grant by raising its weight at the servers or shrinking its window. A cap on
// the rate would leave a bottleneck idle whenever the grant is too low.
#pragma once

#include "dispatch/dispatcher.h"
#include "qos/control_periods.h"
#include "qos/decaying_sum.h"

namespace flowdisk {

/// Integrates the difference between the grant and the surplus service while the flow has a
/// fragment at a congested server.
class GrantMeter {
 public:
  /// A lag of this time behind the grant doubles the factor, and a lead halves it.
  static constexpr Duration kDoublingTime = kReportInterval;
  static constexpr int kMaxDoublingCount = 4;

  void set_grant(FlowGrant grant, Time now);
  /// Call these two for each fragment that leaves as surplus for a congested server.
  void add_congested_fragment(Time now);
  void remove_congested_fragment(Time now);
  /// `units` of surplus have completed.
  void charge(Time now, double units);

  /// Returns 1 without a valid grant.
  double get_factor(Time now) const;
  /// Cumulative time with a fragment at a congested server.
  Duration get_congested_time(Time now) const;

 private:
  void advance_time(Time now);

  FlowGrant grant_;
  /// Negative for a flow that is ahead of its grant.
  Duration lag_{};
  DecayingSum charged_units_{kDoublingTime};
  uint32_t congested_count_ = 0;
  Duration congested_time_{};
  Time time_{};
};

}  // namespace flowdisk
