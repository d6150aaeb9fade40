#include "qos/unmet_detector.h"

#include <algorithm>
#include <utility>

#include "qos/rate_budget.h"

namespace flowdisk {
namespace {

/// A reservation that equals the limit is met within 1%.
constexpr double kMetFraction = 0.99;
/// A client that replaces each completed request at once returns to the same maximum depth in most
/// intervals, and its mean depth is at least this fraction of it. A paced client's depth varies
/// more.
constexpr double kFullQueueFraction = 0.85;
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
  current_.max_depth = std::max(current_.max_depth, ++depth_);
  if (reservation_ == 0) {
    return Time::max();
  }
  const auto get_service_time = [this](uint64_t unit_count) {
    return from_seconds(static_cast<double>(unit_count) / (kMetFraction * reservation_));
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
  const Interval window = sum_intervals(now);
  const double seconds = to_seconds(now - window.start_time);
  // Whole requests complete, so a window may be short by one without any lack of service.
  if (static_cast<double>(window.completed_units + window.max_request_units) >=
      kMetFraction * window.reservation * seconds) {
    return std::nullopt;
  }
  const size_t peak_count = std::ranges::count(intervals_, window.max_depth, &Interval::max_depth);
  const bool is_queue_full =
      !window.has_idle_time && 2 * peak_count >= intervals_.size() &&
      to_seconds(window.depth_integral) >= kFullQueueFraction * window.max_depth * seconds;
  const bool is_pool_slow =
      window.completed_units > 0 && window.depth_integral > window.latency_allowance;
  if (!window.has_overdue_request && !(is_queue_full && is_pool_slow)) {
    return std::nullopt;
  }
  return static_cast<double>(window.completed_units) / seconds;
}

void UnmetDetector::advance_time(Time now) {
  current_.depth_integral += depth_ * (now - std::exchange(last_event_time_, now));
}

UnmetDetector::Interval UnmetDetector::sum_intervals(Time now) const {
  Interval sum{.start_time = now - kPolicyWindow, .reservation = reservation_};
  sum.has_idle_time = intervals_.front().start_time > sum.start_time;
  for (const Interval& interval : intervals_) {
    sum.has_overdue_request |= interval.has_overdue_request;
    if (interval.max_depth == 0) {
      sum.has_idle_time = true;
      continue;
    }
    sum.start_time = std::min(sum.start_time, interval.start_time);
    sum.reservation = std::min(sum.reservation, interval.reservation);
    sum.completed_units += interval.completed_units;
    sum.max_request_units = std::max(sum.max_request_units, interval.max_request_units);
    sum.max_depth = std::max(sum.max_depth, interval.max_depth);
    sum.depth_integral += interval.depth_integral;
    sum.latency_allowance += interval.latency_allowance;
  }
  return sum;
}

}  // namespace flowdisk
