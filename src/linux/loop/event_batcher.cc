#include "linux/loop/event_batcher.h"

#include <algorithm>
#include <utility>

namespace flowdisk {
namespace {

constexpr Duration kRateTimeConstant = 20ms;
constexpr Duration kCounterInterval = 250ms;
/// Counters that are further apart describe another load.
constexpr Duration kMaxCounterAge = 4 * kCounterInterval;
/// The interval grows from 0 to its maximum between these shortages. The first is above the latency
/// of wake-ups on an idle machine, and the second is that of a machine that is 70% busy.
constexpr double kMinShortage = 0.3;
constexpr double kFullShortage = 0.8;
/// A timer's wake-up costs more than an event's, so a smaller batch saves nothing.
constexpr double kMinBatchEventCount = 3;
/// A larger batch saves little more.
constexpr double kMaxBatchEventCount = 16;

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
  const double queue_ratio = to_seconds(counters.run_queue_time - previous.run_queue_time) /
                             to_seconds(counters.run_time - previous.run_time);
  const double stolen_ratio =
      static_cast<double>(std::max(counters.stolen_ticks, previous.stolen_ticks) -
                          previous.stolen_ticks) /
      static_cast<double>(counters.used_ticks - previous.used_ticks);
  // The bound lets the interval end within a second after the shortage.
  shortage_ = (shortage_ + std::min(queue_ratio + stolen_ratio, 3 * kFullShortage)) / 2;
}

Duration EventBatcher::compute_interval(Duration tolerance) const {
  const double share = (shortage_ - kMinShortage) / (kFullShortage - kMinShortage);
  const double seconds =
      std::min(to_seconds(tolerance), std::clamp(share, 0.0, 1.0) * to_seconds(kMaxInterval));
  return event_rate_ * seconds < kMinBatchEventCount
             ? Duration{}
             : from_seconds(std::min(seconds, kMaxBatchEventCount / event_rate_));
}

}  // namespace flowdisk
