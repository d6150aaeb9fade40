// Derives, by Little's law, the latency that a reserved flow can absorb.
#pragma once

#include <array>

#include "protocol/frame.h"
#include "qos/control_periods.h"
#include "qos/decaying_sum.h"
#include "qos/recent_maximum.h"

namespace flowdisk {

/// A flow with `n` units in flight reaches the rate `r` while its latency is below `n / r`. That
/// bound matters only if the client cannot raise `n`. The agent does not know the client's queue
/// depth, and takes the recent peak for it.
class HeadroomMeter {
 public:
  /// Call when a request enters the flow, and when it leaves.
  void add_request(Time now);
  void remove_request(Time now, double units);
  /// Requests that wait for overlapping ones fill the client's queue, but are not in the flow.
  void set_blocked_count(Time now, size_t blocked_count);
  /// The flow's own limit holds requests back, so more of them are ready than the flow has.
  void record_limit_wait(Time now) { limit_wait_time_ = now; }
  void record_fragment(Time now, double units, bool is_write, Duration latency,
                       Duration host_delay);

  /// `rate` is the policy units per second that the flow is due. `loop_delay` is the time that
  /// requests and replies wait unseen for a busy agent.
  Headroom compute_headroom(Time now, double rate, Duration loop_delay);
  /// See `RequestHints::is_beyond_reach`.
  bool is_beyond_reach(Time now, Headroom headroom, bool includes_host_delay) const;

  /// Returns the requests per second that each slot of the recent peak depth carries. A large
  /// request counts once for each part that its client's socket holds.
  double compute_slot_rate(Time now) const;

 private:
  void integrate_depth(Time now);
  double get_depth(Time now) const;
  bool is_depth_exhausted(Time now, Duration loop_delay) const;

  double request_count_ = 0;
  double blocked_count_ = 0;
  Time change_time_{};
  Time limit_wait_time_ = Time::min();
  RecentMaximum<double> peak_count_{kMaxLateness};
  /// The integrals of the two counts over time. Their rates add up to the mean depth.
  DecayingSum count_seconds_{kHeadroomTime};
  DecayingSum blocked_seconds_{kHeadroomTime};
  /// Of completed requests.
  DecayingSum completed_count_{kHeadroomTime};
  DecayingSum completed_units_{kHeadroomTime};
  /// Of completed fragments: their units, and those times their latency.
  DecayingSum fragment_units_{kHeadroomTime};
  DecayingSum latency_unit_seconds_{kHeadroomTime};
  /// The same with `shortest_latencies_`, which is indexed by `is_write`.
  DecayingSum shortest_unit_seconds_{kHeadroomTime};
  DecayingSum host_unit_seconds_{kHeadroomTime};
  std::array<Duration, 2> shortest_latencies_{Duration::max(), Duration::max()};
  /// The reservation that the flow has lost since its depth became exhausted.
  double lateness_seconds_ = 0;
  /// The previous `compute_headroom`, and the units completed since.
  Time lateness_time_{};
  double new_units_ = 0;
};

}  // namespace flowdisk
