// Decides whether one flow's latest window missed its reservation.
//
// A window that delivered less than the reservation is a miss only if the flow asked for more,
// which a host can observe in two ways (journal/unmet-detection.md):
// - the completions trailed those of a dedicated device with the reserved rate, counting the
//   estimated wait in a client whose queue is full; or
// - the client is a closed loop, and would have completed more at the idle pool's latency.
//
// Requests count from their arrival to their reply, as they do for the client.
#pragma once

#include <array>
#include <deque>
#include <optional>

#include "base/types.h"
#include "qos/client_queue.h"
#include "qos/completion_history.h"
#include "qos/recent_maximum.h"

namespace flowdisk {

/// A window owes no request that arrived in this last part of it (docs/scenarios.md).
inline constexpr Duration kOverdueTolerance = 100ms;

/// Estimates the idle pool's latency from the fastest requests of all flows of a host.
class IdleLatencyEstimator {
 public:
  void record_latency(Operation operation, Duration latency);
  /// Returns the highest latency at which a shallow queue is itself the cause of a low rate.
  Duration get_allowance(Operation operation, uint64_t units) const;

 private:
  struct Estimate {
    /// The initial value bounds the estimate of a host that has only ever seen an overloaded pool.
    Duration idle_latency = 6ms;
    Duration batch_latency{};
    int batch_size = 0;
  };

  /// Indexed by `Operation`.
  std::array<Estimate, 4> estimates_;
};

class UnmetDetector {
 public:
  explicit UnmetDetector(Time now) : totals_{.time = now} { start_interval(now); }

  /// Units per second; 0 means none. A window is held to the lowest value in it.
  void set_reservation(double reservation);
  /// The flow is owed at most this many bytes per second; 0 means no bound.
  void set_bandwidth(double bandwidth) { bandwidth_ = bandwidth; }

  /// From `LoopLagMeter`. Call it before each of the following: a slot that stays free while the
  /// agent does not read proves nothing.
  void set_loop_lag(Duration latest_lag, Duration mean_lag);
  /// The request may have waited for `unseen_time` before the agent read it.
  void record_arrival(RequestCost cost, Duration unseen_time, Time now);
  /// `latency_allowance` is from `IdleLatencyEstimator`.
  void record_completion(RequestCost cost, Duration latency_allowance, Time now);
  /// Returns true while the completions trail the dedicated device's by over the tolerance.
  bool is_overdue(Time now) const;

  /// Ends the current interval. If a window that ended in it is a miss, returns its delivered units
  /// per second. Call it a few times per second while the flow is active.
  std::optional<double> evaluate_window(Time now);

 private:
  /// Cumulative up to `time`.
  struct Totals {
    Time time;
    RequestCost completed;
    uint64_t completed_count = 0;
    /// The integral of the outstanding request count, which is the sum of the latencies.
    Duration latency{};
    Duration latency_allowance{};
    Duration full_time{};
    /// The client had free slots, and sent nothing.
    Duration pause_time{};
  };
  struct Interval {
    Totals start;
    double reservation = 0;
    RequestCost max_cost;
    uint32_t max_depth = 0;
  };
  struct FullPeriod {
    Totals start;
    uint64_t arrived_units = 0;
    /// `mean_rate_` at the start.
    double earlier_rate = 0;
  };
  struct PendingRequest {
    RequestCost cost;
    Time arrival_time;
    /// When the dedicated device completes it, and the cumulative units that it has then completed.
    Time reference_time;
    uint64_t end_units = 0;
  };

  void advance_time(Time now);
  void start_interval(Time now);
  /// Returns the time that the dedicated device needs for `cost`.
  Duration compute_service_time(RequestCost cost) const;
  /// Returns the units per second that the requests in flight since `start` could have reached on
  /// an idle pool.
  double compute_reachable_rate(const Totals& start) const;
  /// Detects a wait in a client that has asked for `demand` units per second, evenly spread.
  void detect_client_wait(const FullPeriod& period, double demand, Time end_time);
  void end_full_period(Time end_time);
  /// Returns the start of the first interval, the lowest reservation and the highest of the rest.
  Interval merge_intervals() const;
  /// Returns the units per second of the lowest window that lies between the two times and ends in
  /// the current interval, if it delivered less than `owed` demands.
  std::optional<double> find_shortfall(const Interval& owed, Time start_time, Time end_time) const;

  double reservation_ = 0;
  double bandwidth_ = 0;
  Totals totals_;
  RequestCost arrived_;
  /// Those since the latest pause of the client that overlap the window. The last is current.
  std::deque<Interval> intervals_;
  CompletionHistory history_;
  /// In arrival order. Completions remove them in that order too.
  std::deque<PendingRequest> pending_requests_;

  ClientQueue queue_;
  RecentMaximum<Duration> recent_latency_{CompletionHistory::Step(1)};
  /// The client's own part, and that with the agent's.
  Duration client_delay_{};
  Duration refill_delay_{};
  std::optional<FullPeriod> full_period_;
  Time full_end_time_;
  /// Units per second since the start of `intervals_`, at the latest evaluation.
  double mean_rate_ = 0;
  /// The latest time at which `mean_rate_` was far above the reservation.
  Time high_rate_time_ = Time::min();

  Time arrival_time_;
  Time completion_time_;
  /// The first arrival after a whole window without requests.
  Time activity_start_time_;
  Time evaluation_time_;
  /// Since `evaluation_time_`.
  bool was_overdue_ = false;
  Time miss_time_ = Time::min();
};

}  // namespace flowdisk
