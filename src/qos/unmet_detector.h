// Decides whether one flow's latest window missed its reservation.
//
// A window that delivered less than the reservation is a miss only if the flow asked for more,
// which a host can observe in two ways (journal/unmet-detection.md):
// - a request was overdue against a dedicated device with the reserved rate, counting the
//   estimated wait in a client whose queue is full; or
// - the client kept its queue full, and would have completed more at the idle pool's latency.
//
// Requests count from their arrival to their reply, as they do for the client.
#pragma once

#include <array>
#include <deque>
#include <optional>

#include "base/types.h"
#include "qos/completion_history.h"
#include "qos/limiter.h"

namespace flowdisk {

/// A request is overdue this long after a dedicated device would have completed it.
inline constexpr Duration kOverdueTolerance = 100ms;

/// Estimates the idle pool's latency from the fastest requests of all flows of a host.
class IdleLatencyEstimator {
 public:
  void record_latency(Operation operation, Duration latency);
  /// Returns the highest latency at which a shallow queue is itself the cause of a low rate.
  Duration get_allowance(Operation operation, uint64_t units) const;

 private:
  /// Indexed by `Operation`. The initial values bound the estimate of a host that has only ever
  /// seen an overloaded pool.
  std::array<Duration, 4> minimum_latencies_{3ms, 3ms, 3ms, 3ms};
};

class UnmetDetector {
 public:
  explicit UnmetDetector(Time now) : current_{.start_time = now}, last_event_time_(now) {}

  /// Units per second; 0 means none. A window is held to the lowest value in it.
  void set_reservation(double reservation);
  /// The flow is owed at most this many bytes per second; 0 means no bound.
  void set_bandwidth(double bandwidth) { bandwidth_ = bandwidth; }

  /// Returns the time after which the request is overdue.
  Time record_arrival(RequestCost cost, Time now);
  /// `latency_allowance` is from `IdleLatencyEstimator`.
  void record_completion(RequestCost cost, Duration latency_allowance, Time now);
  /// Records that a request is overdue, complete or not.
  void record_overdue() { current_.has_overdue_request = true; }
  /// Records a request that has waited for a previous agent process, for an unknown time.
  void record_resend() { current_.has_overdue_request = current_.has_resent_request = true; }

  /// Ends the current interval. If the window that ends at `now` is a miss, returns its delivered
  /// units per second. Call it a few times per second while the flow is active, and before the
  /// first arrival after idle time.
  std::optional<double> evaluate_window(Time now);

 private:
  struct Interval {
    Time start_time;
    Time end_time;
    double reservation = 0;
    uint64_t completed_units = 0;
    uint64_t completed_bytes = 0;
    uint64_t max_request_units = 0;
    uint32_t max_depth = 0;
    Duration time_at_max_depth{};
    /// The integral of the outstanding request count, which is the sum of the latencies.
    Duration depth_integral{};
    Duration latency_allowance{};
    bool has_overdue_request = false;
    bool has_resent_request = false;

    /// Returns true if the client kept `queue_depth` requests in flight, and they took longer than
    /// on an idle pool.
    bool is_backlogged(uint32_t queue_depth) const;
  };

  /// A period in which the client keeps refilling its queue to `queue_depth_`.
  struct FullQueuePeriod {
    Time start_time;
    /// The cumulative units that had arrived by then.
    uint64_t earlier_units = 0;
    /// `mean_rate_` at that time.
    double earlier_rate = 0;
    /// The first completion since the latest arrival.
    std::optional<Time> vacancy_time;
    /// Since the queue was last full.
    uint32_t arrival_count = 0;
  };

  void advance_time(Time now);
  /// Returns the time that the dedicated device needs for `cost`.
  Duration compute_service_time(RequestCost cost) const;
  /// Call it after an arrival.
  void update_full_queue(Time now);
  /// Resets `full_queue_`, whose value is `period`. The client held no request at `end_time`.
  void end_full_queue(const FullQueuePeriod& period, Time end_time);
  /// Detects requests that were overdue in a client that asked for `demand` units per second.
  void detect_client_wait(const FullQueuePeriod& period, double demand, Time end_time);
  /// Detects a client whose queue is full for whole intervals, and whose demand may have risen.
  void update_backlog_lag();
  /// Returns the reservation, as far as the bandwidth allows it at the interval's request sizes.
  double compute_owed_rate(const Interval& interval) const;
  /// Returns the sum of the active intervals, from the first one until `now`.
  Interval sum_intervals(Time now) const;
  /// Returns the units per second of the lowest window since `search_start_time`, if they are
  /// below the reservation.
  std::optional<double> find_shortfall(const Interval& sum, Time search_start_time) const;

  double reservation_ = 0;
  double bandwidth_ = 0;
  std::deque<Interval> intervals_;
  Interval current_;
  Time last_event_time_;
  Time completion_time_;
  /// The first arrival after the latest idle time, and the length of that time.
  Time active_start_time_;
  Duration idle_duration_{};
  /// When the dedicated device would complete the latest request.
  Time reference_time_;
  /// How far the latest consecutive backlogged intervals have fallen behind the reservation.
  Duration backlog_lag_{};
  int backlog_interval_count_ = 0;
  std::optional<FullQueuePeriod> full_queue_;
  /// The highest depth, and the rate up to the reservation, of the latest window.
  uint32_t queue_depth_ = 0;
  double mean_rate_ = 0;
  CompletionHistory history_;
  /// The reservation of the previous evaluation's window if that window delivered it, else 0.
  double previous_reservation_ = 0;
  uint32_t depth_ = 0;
  RequestCost outstanding_;
};

}  // namespace flowdisk
