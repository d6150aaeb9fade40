#include "qos/unmet_detector.h"

#include <algorithm>
#include <limits>
#include <utility>

#include "qos/rate_budget.h"

namespace flowdisk {
namespace {

/// A closed loop's queue is full for at least this part of the time in which the client runs, and
/// the client runs for at least half of the time.
constexpr double kMinClosedLoopFraction = 0.9;
/// It is owed its reservation while its queue is full, and throughout from this part of the time.
constexpr double kAlwaysFullFraction = 0.98;
/// Random arrivals leave a gap of this many mean intervals once in 3,000, so the client has paused.
constexpr double kPauseIntervalCount = 8;
/// A client with a full queue that gets this multiple of its earlier rate has raised its demand.
constexpr double kRisenDemandFactor = 1.5;
/// A client replaces a completed request within this time, and within this part of the latency.
constexpr Duration kMaxRefillDelay = 2500us;
constexpr int kRefillLatencyDivisor = 2;
/// A busy loop adds the iteration that queues the reply, the one in which the request arrives, and
/// the one that reads it. Its lag is half an iteration.
constexpr int kRefillLagFactor = 6;
/// A client's wait is estimated when its queue has room again, or after this time, so that the
/// status shows a miss within 2 s.
constexpr Duration kMaxEstimationDelay = 1s;
/// Allows for the sockets' delay.
constexpr Duration kEstimatedOverdueTolerance = kOverdueTolerance - kMaxRefillDelay;
/// A client without a request for longer than this has paused.
constexpr Duration kMaxActiveGap = kOverdueTolerance / 2;
/// The ratio of the idle pool's typical latency to its minimum.
constexpr int kTypicalLatencyFactor = 2;
/// The mean of this many latencies is within about a tenth of the true one.
constexpr int kLatencyBatchSize = 100;
constexpr Duration kLatencyMargin = 500us;
constexpr Duration kTransferTimePerUnit = 20us;

}  // namespace

void IdleLatencyEstimator::record_latency(Operation operation, Duration latency) {
  auto& [idle_latency, batch_latency, batch_size] = estimates_[std::to_underlying(operation)];
  idle_latency = std::min(idle_latency, kTypicalLatencyFactor * latency);
  batch_latency += latency;
  if (++batch_size == kLatencyBatchSize) {
    idle_latency = std::min(idle_latency, std::exchange(batch_latency, {}) / kLatencyBatchSize);
    batch_size = 0;
  }
}

Duration IdleLatencyEstimator::get_allowance(Operation operation, uint64_t units) const {
  return estimates_[std::to_underlying(operation)].idle_latency + kLatencyMargin +
         kTransferTimePerUnit * static_cast<int64_t>(units);
}

void UnmetDetector::set_reservation(double reservation) {
  reservation_ = reservation;
  intervals_.back().reservation = std::min(intervals_.back().reservation, reservation);
}

void UnmetDetector::set_loop_lag(Duration latest_lag, Duration mean_lag) {
  // `advance_time` halves the delay, which must still cover the latest lag.
  refill_delay_ = client_delay_ + std::max(kRefillLagFactor * mean_lag, 2 * latest_lag);
}

void UnmetDetector::record_arrival(RequestCost cost, Duration unseen_time, Time now) {
  const Time arrival_time = now - unseen_time;
  advance_time(now);
  if (queue_.get_depth() == 0 &&
      (arrived_.units == 0 || arrival_time - completion_time_ > kMaxActiveGap)) {
    if (arrived_.units == 0 || arrival_time - completion_time_ > kPolicyWindow) {
      activity_start_time_ = arrival_time;
      mean_rate_ = 0;
      queue_.limit_slots(0);
    }
    intervals_.clear();
    start_interval(arrival_time);
  }
  const Duration gap = now - std::exchange(arrival_time_, now);
  if (!full_period_ && to_seconds(gap) * mean_rate_ > kPauseIntervalCount * cost.units &&
      gap < kMaxActiveGap) {
    totals_.pause_time += std::min(gap, now - full_end_time_);
  }
  arrived_ = arrived_ + cost;
  if (queue_.record_arrival()) {
    end_full_period(now);
  }
  if (!full_period_ && queue_.get_full_end_time(refill_delay_) > now) {
    full_period_ = FullPeriod{totals_, arrived_.units, mean_rate_};
  }
  Interval& interval = intervals_.back();
  interval.max_depth = std::max(interval.max_depth, queue_.get_depth());
  interval.max_cost = {std::max(interval.max_cost.units, cost.units),
                       std::max(interval.max_cost.bytes, cost.bytes)};
  if (reservation_ > 0) {
    const Time start_time = pending_requests_.empty()
                                ? arrival_time
                                : std::max(arrival_time, pending_requests_.back().reference_time);
    // The device is never further behind than the flow itself.
    pending_requests_.push_back({cost, now,
                                 std::min(start_time + compute_service_time(cost),
                                          now + compute_service_time(arrived_ - totals_.completed)),
                                 arrived_.units});
  }
}

void UnmetDetector::record_completion(RequestCost cost, Duration latency_allowance, Time now) {
  advance_time(now);
  if (!pending_requests_.empty()) {
    recent_latency_.record_value(now, now - pending_requests_.front().arrival_time);
    client_delay_ =
        std::min(kMaxRefillDelay, recent_latency_.get_value(now) / kRefillLatencyDivisor);
  }
  queue_.record_completion(now);
  completion_time_ = now;
  totals_.completed = totals_.completed + cost;
  ++totals_.completed_count;
  totals_.latency_allowance += latency_allowance;
  while (!pending_requests_.empty() &&
         pending_requests_.front().end_units <= totals_.completed.units) {
    pending_requests_.pop_front();
  }
  history_.record_completion(cost, now);
}

bool UnmetDetector::is_overdue(Time now) const {
  return !pending_requests_.empty() &&
         now > pending_requests_.front().reference_time + kOverdueTolerance;
}

std::optional<double> UnmetDetector::evaluate_window(Time now) {
  advance_time(now);
  if (full_period_ && now - full_period_->start.time > kMaxEstimationDelay) {
    detect_client_wait(*full_period_, full_period_->earlier_rate, now);
    // `history_` must reach the period's start.
    if (now - full_period_->start.time > kPolicyWindow - kMaxEstimationDelay) {
      full_period_ = FullPeriod{totals_, arrived_.units, mean_rate_};
    }
  }
  Interval owed = merge_intervals();
  const Time last_time = queue_.get_depth() > 0 ? now : completion_time_;
  const double seconds = to_seconds(std::max(last_time - owed.start.time, kOverdueTolerance));
  const double full_fraction = to_seconds(totals_.full_time - owed.start.full_time) / seconds;
  const double pause_fraction = to_seconds(totals_.pause_time - owed.start.pause_time) / seconds;
  std::optional<double> shortfall;
  if (full_fraction > kMinClosedLoopFraction * (1 - std::min(pause_fraction, 0.5))) {
    // A paced client can also keep its queue nearly full, but never far above its own rate.
    const double demand_fraction = high_rate_time_ > now - kPolicyWindow
                                       ? std::max(full_fraction, 1 - pause_fraction)
                                       : full_fraction;
    owed.reservation =
        std::min(owed.reservation * std::min(1.0, demand_fraction / kAlwaysFullFraction),
                 compute_reachable_rate(owed.start));
    shortfall = find_shortfall(owed, owed.start.time, full_period_ ? now : full_end_time_);
    miss_time_ = shortfall ? now : miss_time_;
  } else if (was_overdue_ || miss_time_ > now - kPolicyWindow) {
    // A miss stays visible for as long as the window contains it.
    shortfall = find_shortfall(owed, activity_start_time_, was_overdue_ ? last_time : now);
    miss_time_ = shortfall && was_overdue_ ? now : miss_time_;
  }
  was_overdue_ = false;
  evaluation_time_ = now;

  mean_rate_ = (totals_.completed - owed.start.completed).units /
               to_seconds(std::max(now - owed.start.time, kOverdueTolerance));
  high_rate_time_ = mean_rate_ > kRisenDemandFactor * reservation_ ? now : high_rate_time_;
  queue_.limit_slots(owed.max_depth);
  start_interval(now);
  while (intervals_.size() > 1 && intervals_[1].start.time <= now - kPolicyWindow) {
    intervals_.pop_front();
  }
  history_.erase_before(now - kPolicyWindow);
  return shortfall;
}

void UnmetDetector::advance_time(Time now) {
  was_overdue_ |= is_overdue(now);
  const Time previous_time = std::exchange(totals_.time, now);
  totals_.latency += queue_.get_depth() * (now - previous_time);
  if (full_period_) {
    // The mean refill delay is about half of the longest.
    totals_.full_time +=
        std::clamp(queue_.get_full_end_time(refill_delay_ / 2), previous_time, now) - previous_time;
    if (const Time end_time = queue_.get_full_end_time(refill_delay_); end_time < now) {
      end_full_period(std::max(end_time, previous_time));
    }
  }
}

void UnmetDetector::start_interval(Time now) {
  Interval& interval = intervals_.emplace_back(totals_, reservation_);
  interval.start.time = now;
  interval.max_depth = queue_.get_depth();
  if (!pending_requests_.empty()) {
    interval.max_cost = pending_requests_.front().cost;
  }
}

Duration UnmetDetector::compute_service_time(RequestCost cost) const {
  return from_seconds(
      std::max(cost.units / reservation_, bandwidth_ > 0 ? cost.bytes / bandwidth_ : 0));
}

double UnmetDetector::compute_reachable_rate(const Totals& start) const {
  const uint64_t units = (totals_.completed - start.completed).units;
  if (units == 0) {
    return std::numeric_limits<double>::infinity();
  }
  return units / to_seconds(totals_.time - start.time) *
         to_seconds(totals_.latency - start.latency) /
         to_seconds(totals_.latency_allowance - start.latency_allowance);
}

void UnmetDetector::detect_client_wait(const FullPeriod& period, double demand, Time end_time) {
  const Duration length = end_time - period.start.time;
  const RequestCost completed = totals_.completed - period.start.completed;
  if (length < kOverdueTolerance || completed.units == 0 || reservation_ == 0) {
    return;
  }
  const double owed_rate = std::min(completed.units / to_seconds(compute_service_time(completed)),
                                    compute_reachable_rate(period.start));
  const bool has_demand_risen =
      completed.units > kRisenDemandFactor * period.earlier_rate * to_seconds(length);
  const double rate = has_demand_risen ? owed_rate : std::min(owed_rate, demand);
  const double request_units = static_cast<double>(completed.units) /
                               (totals_.completed_count - period.start.completed_count);
  double max_surplus = 0;
  for (Time time = std::chrono::ceil<CompletionHistory::Step>(period.start.time); time < end_time;
       time += CompletionHistory::Step(1)) {
    // Of the requests that arrived in the period. Early ones earn no credit against later ones.
    const auto units = static_cast<int64_t>(history_.sum_before(time).units - period.arrived_units);
    const double surplus = units - rate * to_seconds(time - period.start.time);
    max_surplus = std::max(max_surplus, surplus);
    was_overdue_ |= units >= 0 && max_surplus - surplus - request_units >
                                      rate * to_seconds(kEstimatedOverdueTolerance);
  }
}

void UnmetDetector::end_full_period(Time end_time) {
  if (const std::optional<FullPeriod> period = std::exchange(full_period_, std::nullopt)) {
    const double seconds = to_seconds(end_time - period->start.time + 1ns);
    detect_client_wait(*period, (arrived_.units - period->arrived_units) / seconds, end_time);
    full_end_time_ = end_time;
  }
}

UnmetDetector::Interval UnmetDetector::merge_intervals() const {
  Interval merged = intervals_.front();
  for (const Interval& interval : intervals_) {
    merged.reservation = std::min(merged.reservation, interval.reservation);
    merged.max_cost = {std::max(merged.max_cost.units, interval.max_cost.units),
                       std::max(merged.max_cost.bytes, interval.max_cost.bytes)};
    merged.max_depth = std::max(merged.max_depth, interval.max_depth);
  }
  return merged;
}

std::optional<double> UnmetDetector::find_shortfall(const Interval& owed, Time start_time,
                                                    Time end_time) const {
  using Step = CompletionHistory::Step;
  std::optional<double> lowest_rate;
  const Time last_time = std::chrono::floor<Step>(end_time);
  const Time first_time = std::max({evaluation_time_, start_time, end_time - kPolicyWindow});
  for (Time time = std::chrono::ceil<Step>(first_time); time <= last_time; time += Step(1)) {
    const Time window_start = std::max(time - kPolicyWindow, start_time);
    const RequestCost delivered =
        history_.sum_before(time) - history_.sum_before(std::chrono::floor<Step>(window_start));
    // Whole requests complete, and the first ones of a flow are owed only after the tolerance.
    // A bandwidth cap can withhold one at each end of the window.
    const RequestCost tolerated = delivered + owed.max_cost + RequestCost{0, owed.max_cost.bytes};
    const Duration length = time - window_start;
    const double seconds = to_seconds(length - (length < kPolicyWindow ? kOverdueTolerance : 0ms));
    if (tolerated.units < owed.reservation * seconds &&
        (bandwidth_ == 0 || tolerated.bytes < bandwidth_ * seconds)) {
      const double rate = delivered.units / to_seconds(length);
      lowest_rate = std::min(rate, lowest_rate.value_or(rate));
    }
  }
  return lowest_rate;
}

}  // namespace flowdisk
