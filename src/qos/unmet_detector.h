// Decides whether one flow's latest window missed its reservation.
//
// A window that delivered less than the reservation is a miss only if the flow asked for more,
// which a host can observe in two ways (journal/unmet-detection.md):
// - the completions trailed those of a dedicated device with the reserved rate, counting the
//   estimated wait in a client whose queue is full; or
// - the client's queue was full for so long that it would have completed more at the reserved rate.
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
  /// Records that a full queue has been owed the present reservation until `now`.
  void extend_demand(Time now);
  /// For the next window's length, a full queue is owed the reservation of each moment instead of
  /// the lowest. Call `extend_demand` before each change in that time.
  void record_withholding(Time now) { withheld_time_ = now; }
  /// The flow is owed at most this many bytes per second; 0 means no bound.
  void set_bandwidth(double bandwidth) { bandwidth_ = bandwidth; }

  /// From `LoopLagMeter`. Call it before each of the following: a slot that stays free while the
  /// agent does not read proves nothing. `is_saturated` is `Dispatcher::is_saturated`.
  void set_loop_lag(Duration latest_lag, Duration mean_lag, bool is_saturated = false);
  /// The request may have waited for `unseen_time` before the agent read it.
  void record_arrival(RequestCost cost, Duration unseen_time, Time now);
  /// `latency_allowance` is from `IdleLatencyEstimator`.
  void record_completion(RequestCost cost, Duration latency_allowance, Time now);
  /// `latency` is that of one request that completes at `now`, from its own arrival in the agent.
  void record_latency(Duration latency, Time now);
  /// The number of requests that the agent has read, and has not yet passed to `record_arrival`.
  void set_hidden_depth(uint64_t depth, Time now);
  /// Returns true while the completions trail the dedicated device's by over the tolerance.
  bool is_overdue(Time now) const;

  /// Returns true while a later window can be a miss without another request.
  bool has_recent_demand() const { return !demands_.empty(); }

  /// Ends the current interval. If a window that ended in it is a miss, returns its delivered units
  /// per second. Call it a few times per second while the flow is active or
  /// `has_recent_demand`.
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
    /// In a `FullPeriod`: the time in which a slot had been free for over a part of the refill
    /// delay.
    Duration vacant_time{};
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
    /// `mean_rate_` at the start, or 0 if the client was idle before.
    double earlier_rate = 0;
    /// `demands_` covers the period up to here.
    Totals demand_end = start;
    /// Of the latest part, if the period has continued after a pause of the client.
    Totals resumption = start;
  };
  /// A part of a `FullPeriod`, and the units per second that it is owed.
  struct Demand {
    Time start_time;
    Time end_time;
    double rate = 0;
  };
  struct PendingRequest {
    RequestCost cost;
    Time arrival_time;
    /// When the dedicated device completes it, and the cumulative units that it has then completed.
    Time reference_time;
    uint64_t end_units = 0;
    Time overdue_time;
  };

  void advance_time(Time now);
  void start_interval(Time now);
  /// Returns the time that the dedicated device needs for `cost`.
  Duration compute_service_time(RequestCost cost) const;
  /// These two describe a `FullPeriod` between two times: the part of its reservation that the
  /// client asked for, and the units per second that its requests could have reached on an idle
  /// pool.
  double compute_demand_fraction(const Totals& start, Time end_time) const;
  double compute_reachable_rate(const Totals& start, Time end_time) const;
  /// Detects a wait in a client that has asked for `demand` units per second, evenly spread.
  void detect_client_wait(const FullPeriod& period, double demand, Time end_time);
  bool has_turned_over(const FullPeriod& period) const;
  /// Returns true if the queue is full, and the client has refilled it at once for a while.
  bool is_closed_loop(Time now) const;
  /// Extends `demands_` to `end_time`, if `period` is too long to be a coincidence of arrivals.
  void record_demand(FullPeriod& period, Time end_time);
  void end_full_period(Time end_time);
  /// Returns the start of the first interval, the lowest reservation and the highest of the rest.
  Interval merge_intervals() const;
  /// Returns the units per second of the lowest window that ends in the current interval and by
  /// `end_time`, if it delivered less than `demands` sum to in it. No window starts before
  /// `bounds.start`, and the client was idle before `onset_time`.
  std::optional<double> find_shortfall(const std::deque<Demand>& demands, const Interval& bounds,
                                       Time onset_time, Time end_time) const;

  double reservation_ = 0;
  double bandwidth_ = 0;
  Time withheld_time_ = Time::min();
  Totals totals_;
  RequestCost arrived_;
  /// Those that overlap the window. The last is current.
  std::deque<Interval> intervals_;
  CompletionHistory history_;
  /// In arrival order. Completions remove them in that order too.
  std::deque<PendingRequest> pending_requests_;

  ClientQueue queue_;
  RecentMaximum<Duration> recent_latency_{CompletionHistory::Step(1)};
  /// The client's own part, and that with the agent's.
  Duration client_delay_{};
  Duration refill_delay_{};
  /// A slot that is free for longer lowers the demand.
  Duration min_vacancy_{};
  std::optional<FullPeriod> full_period_;
  /// The latest one that lasted for a while, and its end.
  std::optional<FullPeriod> previous_period_;
  Time previous_end_time_;
  std::deque<Demand> demands_;
  uint64_t hidden_depth_ = 0;
  /// Units per second since the start of `intervals_`, at the latest evaluation.
  double mean_rate_ = 0;

  /// The first arrival after a whole window without requests.
  Time activity_start_time_;
  /// The latest arrival that started a `FullPeriod` after idle time.
  Time onset_time_;
  /// The latest arrival after `kOverdueTolerance` without requests.
  Time resume_time_;
  Time evaluation_time_;
  /// The latest completion of a request whose own latency exceeded `kOverdueTolerance`.
  Time late_completion_time_ = Time::min();
  /// The end of the latest window since `evaluation_time_` in which a request was overdue.
  std::optional<Time> overdue_time_;
  /// The latest `overdue_time_`, and the latest one that caused a miss.
  Time delay_time_ = Time::min();
  Time miss_time_ = Time::min();
};

}  // namespace flowdisk
