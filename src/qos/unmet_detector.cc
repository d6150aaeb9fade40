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
/// The ratio of the idle pool's typical latency to its minimum.
constexpr int kTypicalLatencyFactor = 2;
constexpr Duration kLatencyMargin = 500us;
constexpr Duration kTransferTimePerUnit = 20us;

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

Time UnmetDetector::record_dispatch(uint64_t units, Time now) {
  advance_time(now);
  outstanding_units_ += units;
  if (++depth_ > current_.max_depth) {
    current_.max_depth = depth_;
    current_.time_at_max_depth = {};
  }
  if (reservation_ == 0) {
    return Time::max();
  }
  const auto get_service_time = [this](uint64_t unit_count) {
    return from_seconds(static_cast<double>(unit_count) / reservation_);
  };
  reference_time_ = std::min(std::max(reference_time_, now) + get_service_time(units),
                             now + get_service_time(outstanding_units_));
  return reference_time_ + kOverdueTolerance;
}

void UnmetDetector::record_completion(uint64_t units, Duration latency_allowance, Time now) {
  advance_time(now);
  --depth_;
  outstanding_units_ -= units;
  current_.completed_units += units;
  current_.max_request_units = std::max(current_.max_request_units, units);
  current_.latency_allowance += latency_allowance;
}

std::optional<double> UnmetDetector::evaluate_window(Time now) {
  advance_time(now);
  current_.end_time = now;
  intervals_.push_back(std::exchange(
      current_, {.start_time = now, .reservation = reservation_, .max_depth = depth_}));
  while (intervals_.front().end_time <= now - kPolicyWindow) {
    intervals_.pop_front();
  }
  const uint32_t max_depth = std::ranges::max(intervals_, {}, &Interval::max_depth).max_depth;
  update_backlog_lag(max_depth);
  const size_t backlogged_count = std::ranges::count_if(
      intervals_, [&](const Interval& interval) { return interval.is_backlogged(max_depth); });
  const bool was_always_active = intervals_.front().start_time <= now - kPolicyWindow &&
                                 std::ranges::count(intervals_, 0U, &Interval::max_depth) == 0;
  const bool is_demanding =
      std::ranges::any_of(intervals_, &Interval::has_overdue_request) ||
      (was_always_active && 2 * backlogged_count > intervals_.size() &&
       intervals_.front().is_backlogged(max_depth) && intervals_.back().is_backlogged(max_depth));
  return is_demanding ? find_shortfall(now) : std::nullopt;
}

void UnmetDetector::update_backlog_lag(uint32_t queue_depth) {
  Interval& latest = intervals_.back();
  const Duration length = latest.end_time - latest.start_time;
  if (latest.reservation == 0 || !latest.is_backlogged(queue_depth)) {
    backlog_lag_.reset();
    return;
  }
  // A paced client may fill its queue briefly, so at first assume that it asks for its mean rate.
  double rate = latest.reservation;
  if (!backlog_lag_) {
    rate = find_shortfall(latest.end_time).value_or(rate);
  }
  backlog_lag_ = std::max(
      0ns, backlog_lag_.value_or(0ns) + length - from_seconds(latest.completed_units / rate));
  latest.has_overdue_request |=
      *backlog_lag_ > kOverdueTolerance + from_seconds(latest.max_request_units / rate);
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
}

std::optional<double> UnmetDetector::find_shortfall(Time now) const {
  Interval sum{.start_time = now - kPolicyWindow, .reservation = reservation_};
  for (const Interval& interval : intervals_) {
    if (interval.max_depth > 0) {
      sum.start_time = std::min(sum.start_time, interval.start_time);
      sum.reservation = std::min(sum.reservation, interval.reservation);
      sum.completed_units += interval.completed_units;
      sum.max_request_units = std::max(sum.max_request_units, interval.max_request_units);
    }
  }
  const double seconds = to_seconds(now - sum.start_time);
  // Whole requests complete, so a window may be short by one without any lack of service.
  if (sum.completed_units + sum.max_request_units >= sum.reservation * seconds) {
    return std::nullopt;
  }
  return sum.completed_units / seconds;
}

}  // namespace flowdisk
