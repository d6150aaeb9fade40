#include "qos/unmet_detector.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <utility>

#include "qos/rate_budget.h"

namespace flowdisk {
namespace {

/// Random arrivals rarely keep a queue full while each of its slots is used this often.
constexpr uint64_t kMinTurnoverCount = 4;
/// A closed loop's queue is full for at least this part of the time. Below it, the demand falls
/// with the square of that part: a paced client can keep its queue nearly full too.
constexpr double kAlwaysFullFraction = 0.98;
/// Of a request that has waited for `kOverdueTolerance`: how far it may trail the dedicated device.
constexpr Duration kBacklogTolerance = 10ms;
/// A shallow queue is empty for less than this between the replies and requests of a steady client.
constexpr Duration kMinIdleTime = 10ms;
/// A queue that was full for the first of these times, and is so again within the second, has had
/// requests waiting throughout.
constexpr Duration kMinSustainedTime = 20ms;
constexpr Duration kMaxClientPause = 50ms;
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
/// The confidence bound on the count of random arrivals, in standard deviations.
constexpr double kArrivalDeviationCount = 2;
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

void UnmetDetector::extend_demand(Time now) {
  advance_time(now);
  if (full_period_) {
    record_demand(*full_period_, queue_.get_depth() > 0 ? now : queue_.get_completion_time());
  }
}

void UnmetDetector::set_loop_lag(Duration latest_lag, Duration mean_lag, bool is_saturated) {
  refill_delay_ = client_delay_ + std::max(kRefillLagFactor * mean_lag, 2 * latest_lag);
  // With the agent's whole delay, a paced client looks like a closed loop. Only a saturated host
  // cannot shorten that delay by admitting less surplus.
  min_vacancy_ = refill_delay_ - (is_saturated ? client_delay_ : refill_delay_) / 2;
}

void UnmetDetector::record_arrival(RequestCost cost, Duration unseen_time, Time now) {
  const Time arrival_time = now - unseen_time;
  advance_time(now);
  const bool was_idle =
      queue_.get_depth() == 0 && queue_.get_completion_time() < now - kMinIdleTime;
  if (was_idle && queue_.get_completion_time() < arrival_time - kPolicyWindow) {
    activity_start_time_ = arrival_time;
    mean_rate_ = 0;
    queue_.limit_slots(0);
    intervals_.clear();
    start_interval(arrival_time);
  }
  if (was_idle && queue_.get_completion_time() < arrival_time - kOverdueTolerance) {
    resume_time_ = arrival_time;
  }
  arrived_ = arrived_ + cost;
  // A new slot proves that the queue had room, unless the client is still filling it.
  if (queue_.record_arrival(now, refill_delay_, is_closed_loop(now)) && full_period_ &&
      hidden_depth_ == 0 && full_period_->resumption.completed_count < totals_.completed_count) {
    end_full_period(now);
  }
  if (!full_period_ && queue_.get_full_end_time(refill_delay_) > now) {
    full_period_ = FullPeriod{totals_, arrived_.units, was_idle ? 0 : mean_rate_};
    onset_time_ = was_idle ? now : onset_time_;
  }
  // A client that is descheduled leaves slots free, although its requests still wait.
  if (previous_period_ && full_period_ && queue_.get_depth() == queue_.get_slot_count()) {
    const FullPeriod previous = *std::exchange(previous_period_, std::nullopt);
    if (now - previous_end_time_ < kMaxClientPause &&
        now - previous.start.time < kPolicyWindow - kMaxEstimationDelay) {
      full_period_->start = previous.start;
      full_period_->arrived_units = previous.arrived_units;
      full_period_->earlier_rate =
          std::max(mean_rate_, (totals_.completed - previous.start.completed).units /
                                   to_seconds(now - previous.start.time));
    }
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
    const Time reference_time = std::min(start_time + compute_service_time(cost),
                                         now + compute_service_time(arrived_ - totals_.completed));
    pending_requests_.push_back(
        {cost, now, reference_time, arrived_.units,
         std::max(reference_time + kBacklogTolerance, arrival_time + kOverdueTolerance)});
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
  totals_.completed = totals_.completed + cost;
  ++totals_.completed_count;
  totals_.latency_allowance += latency_allowance;
  while (!pending_requests_.empty() &&
         pending_requests_.front().end_units <= totals_.completed.units) {
    pending_requests_.pop_front();
  }
  history_.record_completion(cost, now);
}

void UnmetDetector::record_latency(Duration latency, Time now) {
  if (latency > kOverdueTolerance) {
    late_completion_time_ = now;
  }
}

void UnmetDetector::set_hidden_depth(uint64_t depth, Time now) {
  advance_time(now);
  hidden_depth_ = depth;
  if (!full_period_ && depth > 0) {
    full_period_ = FullPeriod{totals_, arrived_.units, mean_rate_};
  }
}

bool UnmetDetector::is_overdue(Time now) const {
  return !pending_requests_.empty() && now > pending_requests_.front().overdue_time;
}

std::optional<double> UnmetDetector::evaluate_window(Time now) {
  extend_demand(now);
  if (full_period_ && now - full_period_->start.time > kMaxEstimationDelay) {
    detect_client_wait(*full_period_, full_period_->earlier_rate, now);
    // `history_` must reach the period's start.
    if (now - full_period_->start.time > kPolicyWindow - kMaxEstimationDelay) {
      full_period_ = FullPeriod{totals_, arrived_.units, mean_rate_};
    }
  }
  const Interval owed = merge_intervals();
  std::optional<double> shortfall = find_shortfall(demands_, owed, onset_time_, now);
  if (!shortfall && withheld_time_ > now - kPolicyWindow && !demands_.empty()) {
    Interval bounds = owed;
    bounds.reservation = std::ranges::max(demands_, {}, &Demand::rate).rate;
    // A short pause of another disk lends this one the reservation for a round or two.
    bounds.max_cost.units +=
        static_cast<uint64_t>(bounds.reservation * to_seconds(kOverdueTolerance));
    shortfall = find_shortfall(demands_, bounds, onset_time_, now);
  }
  // Its earlier surplus can hide a busy client's delay until that surplus has left the window.
  const Time busy_time = queue_.get_depth() > 0 ? now : queue_.get_completion_time();
  const bool is_busy_since_delay = busy_time > now - kOverdueTolerance &&
                                   delay_time_ > std::max(resume_time_, now - kPolicyWindow);
  delay_time_ = overdue_time_.value_or(delay_time_);
  // A miss stays visible for as long as the window contains it.
  const bool is_miss_in_window = miss_time_ > now - kPolicyWindow;
  if (!shortfall && (overdue_time_ || is_busy_since_delay || is_miss_in_window)) {
    const Time delay_end_time = is_busy_since_delay ? busy_time : overdue_time_.value_or(now);
    const Time end_time = is_miss_in_window ? now : std::min(now, delay_end_time);
    const auto find_shortfall_since = [&](Time start_time) {
      Interval bounds = owed;
      bounds.start.time = start_time;
      return find_shortfall({{start_time, now, reservation_}}, bounds, start_time, end_time);
    };
    // A client that has run for a while is not owed the idle time before that.
    const bool has_resumed = !is_miss_in_window && now - resume_time_ > kMaxEstimationDelay;
    if (!has_resumed || find_shortfall_since(resume_time_)) {
      shortfall = find_shortfall_since(activity_start_time_);
    }
    miss_time_ = shortfall ? delay_time_ : miss_time_;
  }
  overdue_time_.reset();
  evaluation_time_ = now;

  mean_rate_ = (totals_.completed - owed.start.completed).units /
               to_seconds(std::max(now - owed.start.time, kOverdueTolerance));
  queue_.limit_slots(queue_.take_usual_peak().value_or(owed.max_depth));
  start_interval(now);
  while (intervals_.size() > 1 && intervals_[1].start.time <= now - kPolicyWindow) {
    intervals_.pop_front();
  }
  while (!demands_.empty() && demands_.front().end_time <= now - kPolicyWindow) {
    demands_.pop_front();
  }
  history_.erase_before(now - kPolicyWindow);
  return shortfall;
}

void UnmetDetector::advance_time(Time now) {
  if (is_overdue(now)) {
    overdue_time_ = now + CompletionHistory::Step(1);
  }
  const Time previous_time = std::exchange(totals_.time, now);
  totals_.latency += (queue_.get_depth() + hidden_depth_) * (now - previous_time);
  if (!full_period_ || hidden_depth_ > 0) {
    return;
  }
  const Time end_time = queue_.get_full_end_time(refill_delay_);
  if (end_time >= now) {
    totals_.vacant_time +=
        queue_.measure_vacant_time(previous_time, now, refill_delay_, min_vacancy_);
  } else {
    end_full_period(std::max(end_time - refill_delay_, full_period_->resumption.time));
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

double UnmetDetector::compute_demand_fraction(const Totals& start, Time end_time) const {
  const double vacant_fraction =
      to_seconds(totals_.vacant_time - start.vacant_time) / to_seconds(end_time - start.time);
  return std::pow(std::clamp((1 - vacant_fraction) / kAlwaysFullFraction, 0.0, 1.0), 2);
}

double UnmetDetector::compute_reachable_rate(const Totals& start, Time end_time) const {
  const uint64_t units = (totals_.completed - start.completed).units;
  if (units == 0) {
    return std::numeric_limits<double>::infinity();
  }
  return units / to_seconds(end_time - start.time) * to_seconds(totals_.latency - start.latency) /
         to_seconds(totals_.latency_allowance - start.latency_allowance);
}

void UnmetDetector::detect_client_wait(const FullPeriod& period, double demand, Time end_time) {
  const Duration length = end_time - period.start.time;
  const RequestCost completed = totals_.completed - period.start.completed;
  if (length < kOverdueTolerance || completed.units == 0 || reservation_ == 0) {
    return;
  }
  const double owed_rate = completed.units / to_seconds(compute_service_time(completed));
  const bool has_demand_risen =
      completed.units > kRisenDemandFactor * period.earlier_rate * to_seconds(length);
  const double rate =
      std::min(has_demand_risen ? owed_rate * compute_demand_fraction(period.start, end_time)
                                : std::min(owed_rate, demand),
               compute_reachable_rate(period.start, end_time));
  const double request_units = static_cast<double>(completed.units) /
                               (totals_.completed_count - period.start.completed_count);
  const bool has_late_request = late_completion_time_ > period.start.time;
  double max_surplus = 0;
  for (Time time = std::chrono::ceil<CompletionHistory::Step>(period.start.time); time < end_time;
       time += CompletionHistory::Step(1)) {
    // Of the requests that arrived in the period. Early ones earn no credit against later ones.
    const auto units = static_cast<int64_t>(history_.sum_before(time).units - period.arrived_units);
    const double surplus = units - rate * to_seconds(time - period.start.time);
    max_surplus = std::max(max_surplus, surplus);
    // Random arrivals can lead an even spread: those up to the oldest incomplete request are
    // binomial. The bound applies only if a measured latency has exceeded the tolerance.
    const double fraction = std::clamp(units / (rate * to_seconds(length)), 0.0, 1.0);
    const double lead_units =
        has_late_request && units > 0
            ? kArrivalDeviationCount * std::sqrt(units * request_units * (1 - fraction))
            : 0;
    const bool is_stream_late = units >= 0 && max_surplus - surplus + lead_units - request_units >
                                                  rate * to_seconds(kEstimatedOverdueTolerance);
    // All requests of a burst may have arrived at its start.
    const Duration age = time - period.start.time;
    const bool is_burst_late =
        period.earlier_rate == 0 && age >= kOverdueTolerance &&
        (history_.sum_before(time).units - period.start.completed.units) + request_units <
            rate * to_seconds(age - kBacklogTolerance);
    if (is_stream_late || is_burst_late) {
      overdue_time_ = std::max(end_time, evaluation_time_) + CompletionHistory::Step(1);
    }
  }
}

bool UnmetDetector::has_turned_over(const FullPeriod& period) const {
  return totals_.completed_count - period.resumption.completed_count >=
         kMinTurnoverCount * queue_.get_slot_count();
}

bool UnmetDetector::is_closed_loop(Time now) const {
  return full_period_ && queue_.get_depth() == queue_.get_slot_count() &&
         now > full_period_->resumption.time && has_turned_over(*full_period_) &&
         compute_demand_fraction(full_period_->resumption, now) == 1;
}

void UnmetDetector::record_demand(FullPeriod& period, Time end_time) {
  const bool is_long =
      end_time - period.resumption.time >= kOverdueTolerance || has_turned_over(period);
  if (!is_long || end_time <= period.demand_end.time || reservation_ == 0) {
    return;
  }
  const Totals start = std::exchange(period.demand_end, totals_);
  period.demand_end.time = end_time;
  demands_.push_back({start.time, end_time,
                      std::min(reservation_ * compute_demand_fraction(start, end_time),
                               compute_reachable_rate(start, end_time))});
}

void UnmetDetector::end_full_period(Time end_time) {
  std::optional<FullPeriod> period = std::exchange(full_period_, std::nullopt);
  const double seconds = to_seconds(end_time - period->start.time + 1ns);
  detect_client_wait(*period, (arrived_.units - period->arrived_units) / seconds, end_time);
  record_demand(*period, end_time);
  if (end_time - period->start.time >= kMinSustainedTime) {
    previous_period_ = period;
    previous_end_time_ = end_time;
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

std::optional<double> UnmetDetector::find_shortfall(const std::deque<Demand>& demands,
                                                    const Interval& bounds, Time onset_time,
                                                    Time end_time) const {
  using Step = CompletionHistory::Step;
  std::optional<double> lowest_rate;
  const Time last_time = std::chrono::floor<Step>(end_time);
  const Time first_time = std::max({evaluation_time_, bounds.start.time, end_time - kPolicyWindow});
  for (Time time = std::chrono::ceil<Step>(first_time); time <= last_time; time += Step(1)) {
    const Time window_start = std::max(time - kPolicyWindow, bounds.start.time);
    const RequestCost delivered =
        history_.sum_before(time) - history_.sum_before(std::chrono::floor<Step>(window_start));
    // Whole requests complete. A bandwidth cap can withhold one at each end of the window.
    const RequestCost tolerated =
        delivered + bounds.max_cost + RequestCost{0, bounds.max_cost.bytes};
    const Duration length = time - window_start;
    double owed_seconds = 0;
    double owed_units = 0;
    for (const Demand& demand : demands) {
      const double seconds = std::max(0.0, to_seconds(std::min(demand.end_time, time) -
                                                      std::max(demand.start_time, window_start)));
      owed_seconds += seconds;
      owed_units += seconds * std::min(demand.rate, bounds.reservation);
    }
    // The first requests after idle time are owed only after the tolerance.
    const Duration tolerance =
        time < onset_time + kPolicyWindow + kOverdueTolerance ? kOverdueTolerance : 0ms;
    const double share =
        1 - to_seconds(tolerance) / std::max(owed_seconds, to_seconds(kOverdueTolerance));
    if (tolerated.units < share * owed_units &&
        (bandwidth_ == 0 || tolerated.bytes < share * bandwidth_ * owed_seconds)) {
      const double rate = delivered.units / to_seconds(length);
      lowest_rate = std::min(rate, lowest_rate.value_or(rate));
    }
  }
  return lowest_rate;
}

}  // namespace flowdisk
