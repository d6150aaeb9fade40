#include "qos/unmet_detector.h"

#include <algorithm>
#include <utility>

#include "qos/rate_budget.h"

namespace flowdisk {
namespace {

/// A client that replaces each completed request at once keeps returning to the same maximum depth.
/// A paced client with a deep queue passes through its maximum only briefly.
constexpr uint32_t kMinDeepQueueDepth = 4;
constexpr double kDeepQueueTimeAtMaximum = 0.1;
constexpr double kDeepQueueMeanFraction = 0.6;
/// A paced client with a shallow queue is often at its maximum, so only the mean tells.
constexpr double kShallowQueueMeanFraction = 0.85;
/// A backlogged client is assumed to ask for its reservation after this many intervals, or when it
/// completes this multiple of its mean rate.
constexpr int kBriefBacklogIntervalCount = 6;
constexpr double kRisenDemandFactor = 1.5;
/// A client that holds requests sends one within this time of a completion.
constexpr Duration kMaxRefillDelay = 10ms;
/// Allows for the sockets' delay and for the error of an estimated arrival time.
constexpr Duration kEstimatedOverdueTolerance = kOverdueTolerance - 3ms;
constexpr Duration kLagSampleInterval = 10ms;
/// A flow without a request for longer than this has been idle.
constexpr Duration kMaxActiveGap = 50ms;
/// The ratio of the idle pool's typical latency to its minimum.
constexpr int kTypicalLatencyFactor = 2;
constexpr Duration kLatencyMargin = 500us;
constexpr Duration kTransferTimePerUnit = 20us;

/// Whole requests complete, so `units` may be short by one without any lack of service.
bool is_short(uint64_t units, uint64_t request_units, double rate, Duration length) {
  return units + request_units < rate * to_seconds(length);
}

}  // namespace

void IdleLatencyEstimator::record_latency(Operation operation, Duration latency) {
  Duration& minimum = minimum_latencies_[std::to_underlying(operation)];
  minimum = std::min(minimum, latency);
}

Duration IdleLatencyEstimator::get_allowance(Operation operation, uint64_t units) const {
  return kTypicalLatencyFactor * minimum_latencies_[std::to_underlying(operation)] +
         kLatencyMargin + kTransferTimePerUnit * static_cast<int64_t>(units);
}

void UnmetDetector::set_reservation(double reservation) {
  reservation_ = reservation;
  current_.reservation =
      current_.max_depth == 0 ? reservation : std::min(current_.reservation, reservation);
}

Time UnmetDetector::record_arrival(RequestCost cost, Time now) {
  advance_time(now);
  if (depth_ == 0 && now - completion_time_ > kMaxActiveGap) {
    active_start_time_ = now;
    idle_duration_ = now - completion_time_;
  }
  outstanding_.units += cost.units;
  outstanding_.bytes += cost.bytes;
  if (++depth_ > current_.max_depth) {
    current_.max_depth = depth_;
    current_.time_at_max_depth = {};
  }
  if (reservation_ == 0) {
    return Time::max();
  }
  reference_time_ = std::min(std::max(reference_time_, now) + compute_service_time(cost),
                             now + compute_service_time(outstanding_));
  update_full_queue(now);
  return reference_time_ + kOverdueTolerance;
}

Duration UnmetDetector::compute_service_time(RequestCost cost) const {
  return from_seconds(
      std::max(cost.units / reservation_, bandwidth_ > 0 ? cost.bytes / bandwidth_ : 0));
}

void UnmetDetector::update_full_queue(Time now) {
  if (depth_ > queue_depth_) {
    queue_depth_ = depth_;
    full_queue_.reset();
  }
  if (depth_ < std::max(queue_depth_, kMinDeepQueueDepth)) {
    if (full_queue_ && ++full_queue_->arrival_count > queue_depth_) {
      end_full_queue(*full_queue_, now);
    }
  } else if (full_queue_) {
    full_queue_->arrival_count = 0;
  } else {
    full_queue_ = FullQueuePeriod{
        now, history_.count_units_before(Time::max()) + outstanding_.units, mean_rate_};
  }
  if (full_queue_) {
    full_queue_->vacancy_time.reset();
  }
}

void UnmetDetector::end_full_queue(const FullQueuePeriod& period, Time end_time) {
  const uint64_t arrived_units = history_.count_units_before(Time::max()) + outstanding_.units;
  if (arrived_units > period.earlier_units) {
    // The period's total demand is now known. An even spread is the best estimate of its timing.
    const double seconds = to_seconds(end_time - period.start_time + 1ns);
    detect_client_wait(period, (arrived_units - period.earlier_units) / seconds, end_time);
  }
  full_queue_.reset();
}

void UnmetDetector::detect_client_wait(const FullQueuePeriod& period, double demand,
                                       Time end_time) {
  const double rate = std::min(reservation_, demand);
  // A longer period is a backlog, which the intervals show.
  if (rate == 0 || end_time - period.start_time >= kPolicyWindow) {
    return;
  }
  const double request_units = static_cast<double>(outstanding_.units) / std::max(depth_, 1U);
  for (Time time = period.start_time - period.start_time.time_since_epoch() % kLagSampleInterval;
       time < end_time; time += kLagSampleInterval) {
    const auto units =
        static_cast<int64_t>(history_.count_units_before(time) - period.earlier_units);
    const Time oldest_arrival_time =
        period.start_time + from_seconds((units + request_units) / rate);
    current_.has_overdue_request |=
        units >= 0 && time - oldest_arrival_time > kEstimatedOverdueTolerance;
  }
}

void UnmetDetector::record_completion(RequestCost cost, Duration latency_allowance, Time now) {
  advance_time(now);
  --depth_;
  completion_time_ = now;
  if (full_queue_ && 2 * depth_ < queue_depth_) {
    end_full_queue(*full_queue_, now);
  } else if (full_queue_ && !full_queue_->vacancy_time) {
    full_queue_->vacancy_time = now;
  }
  if (reservation_ > 0) {
    history_.record_completion(cost.units, now);
  }
  outstanding_.units -= cost.units;
  outstanding_.bytes -= cost.bytes;
  current_.completed_units += cost.units;
  current_.completed_bytes += cost.bytes;
  current_.max_request_units = std::max(current_.max_request_units, cost.units);
  current_.latency_allowance += latency_allowance;
}

std::optional<double> UnmetDetector::evaluate_window(Time now) {
  advance_time(now);
  // The queue of a flow that is paced near its reservation may take too long to drain.
  if (full_queue_ && full_queue_->earlier_rate < reservation_ &&
      kRisenDemandFactor * full_queue_->earlier_rate >= reservation_) {
    detect_client_wait(*full_queue_, full_queue_->earlier_rate, now);
  }
  current_.end_time = now;
  intervals_.push_back(std::exchange(
      current_, {.start_time = now, .reservation = reservation_, .max_depth = depth_}));
  while (intervals_.front().end_time <= now - kPolicyWindow) {
    intervals_.pop_front();
  }
  Interval sum = sum_intervals(now);
  queue_depth_ = sum.max_depth;
  mean_rate_ = std::min(reservation_, sum.completed_units / to_seconds(now - sum.start_time + 1ns));
  update_backlog_lag();
  const size_t backlogged_count = std::ranges::count_if(
      intervals_, [&](const Interval& interval) { return interval.is_backlogged(queue_depth_); });
  const bool is_mostly_backlogged = 2 * backlogged_count > intervals_.size();
  const bool was_always_active = intervals_.front().start_time <= now - kPolicyWindow &&
                                 std::ranges::count(intervals_, 0U, &Interval::max_depth) == 0;
  const bool is_demanding = std::ranges::any_of(intervals_, &Interval::has_overdue_request) ||
                            (was_always_active && is_mostly_backlogged &&
                             intervals_.front().is_backlogged(queue_depth_) &&
                             intervals_.back().is_backlogged(queue_depth_));
  Time search_start_time = intervals_.back().start_time - kPolicyWindow;
  if (is_mostly_backlogged) {
    // A client that otherwise keeps its queue full asked for nothing while it was idle.
    sum.start_time += std::clamp(active_start_time_ - sum.start_time, 0ns, idle_duration_);
    search_start_time = std::max(search_start_time, active_start_time_);
  }
  const std::optional<double> shortfall =
      is_demanding ? find_shortfall(sum, search_start_time) : std::nullopt;
  // Under a bandwidth cap, windows with other request sizes are owed other rates.
  const bool is_comparable =
      sum.start_time <= now - kPolicyWindow && compute_owed_rate(sum) == sum.reservation;
  previous_reservation_ = is_comparable && !is_short(sum.completed_units, sum.max_request_units,
                                                     sum.reservation, now - sum.start_time)
                              ? sum.reservation
                              : 0;
  history_.erase_before(now - kPolicyWindow);
  return shortfall;
}

void UnmetDetector::update_backlog_lag() {
  Interval& latest = intervals_.back();
  const Duration length = latest.end_time - latest.start_time;
  if (latest.reservation == 0 || !latest.is_backlogged(queue_depth_)) {
    backlog_lag_ = {};
    backlog_interval_count_ = 0;
    return;
  }
  // A paced client may fill its queue briefly, so at first assume that it asks for its mean rate.
  const bool has_demand_risen =
      ++backlog_interval_count_ > kBriefBacklogIntervalCount ||
      latest.completed_units > kRisenDemandFactor * mean_rate_ * to_seconds(length);
  const double owed_rate = compute_owed_rate(latest);
  const double rate = has_demand_risen ? owed_rate : std::min(owed_rate, mean_rate_);
  backlog_lag_ = std::max(0ns, backlog_lag_ + length - from_seconds(latest.completed_units / rate));
  // The end of a full queue gives a better estimate, which decides the marginal cases.
  const bool will_drain = full_queue_ && kRisenDemandFactor * rate < owed_rate;
  const Duration tolerance = (will_drain ? 2 : 1) * kOverdueTolerance;
  latest.has_overdue_request |=
      backlog_lag_ > tolerance + from_seconds(latest.max_request_units / rate);
}

bool UnmetDetector::Interval::is_backlogged(uint32_t queue_depth) const {
  if (max_depth != queue_depth || completed_units == 0 || depth_integral <= latency_allowance) {
    return false;
  }
  const double seconds = to_seconds(end_time - start_time);
  const double mean_fraction = to_seconds(depth_integral) / seconds / max_depth;
  if (max_depth < kMinDeepQueueDepth) {
    return mean_fraction >= kShallowQueueMeanFraction;
  }
  return mean_fraction >= kDeepQueueMeanFraction &&
         to_seconds(time_at_max_depth) >= kDeepQueueTimeAtMaximum * seconds;
}

void UnmetDetector::advance_time(Time now) {
  const Duration elapsed = now - std::exchange(last_event_time_, now);
  current_.depth_integral += depth_ * elapsed;
  if (depth_ == current_.max_depth) {
    current_.time_at_max_depth += elapsed;
  }
  if (full_queue_ && full_queue_->vacancy_time &&
      now > *full_queue_->vacancy_time + kMaxRefillDelay) {
    end_full_queue(*full_queue_, *full_queue_->vacancy_time);
  }
}

UnmetDetector::Interval UnmetDetector::sum_intervals(Time now) const {
  Interval sum{.start_time = now, .end_time = now, .reservation = reservation_};
  for (const Interval& interval : intervals_) {
    if (interval.max_depth > 0) {
      sum.start_time = std::min({sum.start_time, interval.start_time,
                                 interval.has_resent_request ? now - kPolicyWindow : now});
      sum.reservation = std::min(sum.reservation, interval.reservation);
      sum.completed_units += interval.completed_units;
      sum.completed_bytes += interval.completed_bytes;
      sum.max_request_units = std::max(sum.max_request_units, interval.max_request_units);
      sum.max_depth = std::max(sum.max_depth, interval.max_depth);
    }
  }
  return sum;
}

double UnmetDetector::compute_owed_rate(const Interval& interval) const {
  if (bandwidth_ == 0 || interval.completed_bytes == 0) {
    return interval.reservation;
  }
  return std::min(interval.reservation,
                  bandwidth_ * interval.completed_units / interval.completed_bytes);
}

std::optional<double> UnmetDetector::find_shortfall(const Interval& sum,
                                                    Time search_start_time) const {
  // A flow that has stopped is owed nothing for the time since.
  const Time end_time = depth_ == 0 ? completion_time_ : sum.end_time;
  const std::optional<uint64_t> lowest_units =
      history_.count_lowest_window(search_start_time, end_time);
  if (lowest_units && is_short(*lowest_units, sum.max_request_units,
                               std::min(sum.reservation, previous_reservation_), kPolicyWindow)) {
    return *lowest_units / to_seconds(kPolicyWindow);
  }
  const Duration length = end_time - sum.start_time;
  const double owed_rate = compute_owed_rate(sum);
  const bool is_capped = owed_rate < sum.reservation;
  // A flow's first requests are due only after the tolerance. A bandwidth cap can withhold its
  // burst, and one request at each end of the window.
  const Duration owed_length =
      length -
      (sum.end_time - sum.start_time < kPolicyWindow || depth_ == 0 ? kOverdueTolerance : 0ms) -
      (is_capped ? kLimitBurst : 0ms);
  if (is_short(sum.completed_units, (is_capped ? 2 : 1) * sum.max_request_units, owed_rate,
               owed_length)) {
    return sum.completed_units / to_seconds(length);
  }
  return std::nullopt;
}

}  // namespace flowdisk
