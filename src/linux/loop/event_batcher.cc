#include "linux/loop/event_batcher.h"

#include <algorithm>
#include <utility>

namespace flowdisk {
namespace {

constexpr Duration kRateTimeConstant = 20ms;
constexpr Duration kCounterInterval = 250ms;
/// Counters that are further apart describe another load.
constexpr Duration kMaxCounterAge = 4 * kCounterInterval;
/// The interval grows from 0 to its maximum between these shortages. The first is above the time
/// that a hypervisor takes from a quiet machine.
constexpr double kMinShortage = 0.3;
constexpr double kFullShortage = 0.8;
/// Between these shares of the processors' time, a wait in a run queue begins to count. Below them,
/// it is the scheduler's choice, and batches would only add latency.
constexpr double kMinLoad = 0.6;
constexpr double kFullLoad = 0.8;
/// A timer's wake-up costs more than an event's, so a smaller batch saves nothing.
constexpr double kMinBatchEventCount = 3;
/// A larger batch saves little more.
constexpr double kMaxBatchEventCount = 16;

/// Returns 0 up to `low`, and 1 from `high`.
double interpolate(double value, double low, double high) {
  return std::clamp((value - low) / (high - low), 0.0, 1.0);
}

}  // namespace

void EventBatcher::record_events(Time now, uint32_t event_count) {
  const double time_constant = to_seconds(kRateTimeConstant);
  const double elapsed = to_seconds(now - std::exchange(event_time_, now));
  event_rate_ = (event_rate_ * time_constant + event_count) / (time_constant + elapsed);
}

bool EventBatcher::needs_counters(Time now) const {
  return now >= counter_time_ + kCounterInterval &&
         event_rate_ * to_seconds(kMaxInterval) >= kMinBatchEventCount;
}

void EventBatcher::record_counters(Time now, const CpuCounters& counters) {
  const CpuCounters previous = std::exchange(counters_, counters);
  if (now - std::exchange(counter_time_, now) > kMaxCounterAge ||
      counters.run_time <= previous.run_time || counters.used_ticks <= previous.used_ticks) {
    shortage_ = 0;
    return;
  }
  const auto used = static_cast<double>(counters.used_ticks - previous.used_ticks);
  const auto idle = static_cast<double>(std::max(0L, counters.idle_ticks - previous.idle_ticks));
  const auto stolen =
      static_cast<double>(std::max(0L, counters.stolen_ticks - previous.stolen_ticks));
  const double queue_ratio = interpolate(1 - idle / (used + idle + stolen), kMinLoad, kFullLoad) *
                             to_seconds(counters.run_queue_time - previous.run_queue_time) /
                             to_seconds(counters.run_time - previous.run_time);
  // The bound lets the interval end within a second after the shortage.
  shortage_ = (shortage_ + std::min(queue_ratio + stolen / used, 3 * kFullShortage)) / 2;
}

Duration EventBatcher::compute_interval(Duration tolerance) const {
  const double share = interpolate(shortage_, kMinShortage, kFullShortage);
  const double seconds = std::min(to_seconds(tolerance), share * to_seconds(kMaxInterval));
  return event_rate_ * seconds < kMinBatchEventCount
             ? Duration{}
             : from_seconds(std::min(seconds, kMaxBatchEventCount / event_rate_));
}

}  // namespace flowdisk
