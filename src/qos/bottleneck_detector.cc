#include "qos/bottleneck_detector.h"

#include <algorithm>

namespace flowdisk {
namespace {

constexpr Duration kLongDelayAtDeviceRate = 50ms;
constexpr Duration kConfirmationTime = 300ms;
constexpr Duration kConfirmationLifetime = 10s;

constexpr Duration kFastConfirmationTime = 10ms;
constexpr Duration kFastConfirmationLifetime = 1s;
constexpr Duration kRiseLifetime = 200ms;
/// A delay that jumps above this without growing is a pause.
constexpr Duration kMaxRiseDelay = 50ms;
/// After a pause, the delays arrive in descending order. A growing queue's ascend.
constexpr Duration kGrowthStep = 2ms;
constexpr int kMinGrowthCount = 2;

}  // namespace

void BottleneckDetector::record_observation(Time now, const Observation& observation) {
  const Duration delay = observation.delay;
  if (observation.is_rate_rising) {
    rise_expiry_ = now + kRiseLifetime;
  }
  if (!short_delay_time_ ||
      delay <= (observation.is_at_device_rate ? kLongDelayAtDeviceRate : kLongDelay)) {
    short_delay_time_ = now;
  }
  if (delay <= kLongDelay) {
    long_queue_.reset();
    return;
  }
  LongQueue& queue = long_queue_ ? *long_queue_ : long_queue_.emplace(LongQueue{now, delay});
  if (delay >= queue.highest_delay + kGrowthStep) {
    queue.highest_delay = delay;
    ++queue.growth_count;
  }
  const bool follows_rise = now < rise_expiry_ && now - queue.start_time >= kFastConfirmationTime &&
                            queue.highest_delay < kMaxRiseDelay;
  const Duration lasting_time = now - *short_delay_time_;
  if (lasting_time >=
      (observation.is_limiting && !is_confirmed(now) ? kFastConfirmationTime : kConfirmationTime)) {
    confirmation_expiry_ = now + kConfirmationLifetime;
  } else if (!is_confirmed(now) && (queue.growth_count >= kMinGrowthCount || follows_rise)) {
    confirmation_expiry_ = now + kFastConfirmationLifetime;
    long_queue_.reset();
  }
}

}  // namespace flowdisk
