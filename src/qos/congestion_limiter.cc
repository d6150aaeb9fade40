#include "qos/congestion_limiter.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace flowdisk {
namespace {

constexpr Duration kUpdateInterval = 5ms;
constexpr size_t kMinDelayCount = 4;
constexpr size_t kMaxDelayCount = 256;
/// Without delay samples for this long, the limit ends.
constexpr Duration kFeedbackTimeout = 1s;

/// A bottleneck is confirmed by a delay above `kLongQueueDelay` that lasts for `kConfirmationTime`.
constexpr Duration kLongQueueDelay = 10ms;
constexpr Duration kLongQueueDelayAtDeviceRate = 50ms;
constexpr double kDeviceRateFraction = 0.8;
constexpr Duration kConfirmationTime = 300ms;
/// A short queue proves nothing, so the rate then rises until the queue confirms it again.
constexpr Duration kConfirmationLifetime = 10s;
constexpr Duration kReconfirmationTime = 50ms;

/// The target rises by `kMaxExtraDelay` in `kRelaxationTime`.
constexpr Duration kMaxExtraDelay = 20ms;
constexpr Duration kRelaxationTime = 10s;

/// An excess queue drains in this time. It is several feedback delays long.
constexpr double kDrainSeconds = 0.05;
constexpr double kMaxDrainFraction = 0.75;
constexpr double kThroughputSeconds = 0.1;
/// Without a queue, the rate grows faster and faster: by 65% in this time.
constexpr double kRecoverySeconds = 0.5;
constexpr double kMinRate = 500;
constexpr double kPeakSeconds = 60;

/// The reported capacity is the mean throughput over this much congested time.
constexpr double kCapacitySeconds = 1;
constexpr Duration kCapacityLifetime = 2s;

constexpr double kBurstSeconds = 0.002;
constexpr double kMaxDebtSeconds = 0.02;

}  // namespace

Duration CongestionLimiter::get_target(Time now) const {
  const Duration elapsed = now - tightening_time_.value_or(now - kRelaxationTime);
  return options_.target_delay +
         std::min(elapsed, kRelaxationTime) / (kRelaxationTime / kMaxExtraDelay);
}

void CongestionLimiter::record_delay(Time now, Duration delay) {
  if (delays_.size() < kMaxDelayCount) {
    delays_.push_back(delay);
  }
  if (now - interval_start_ >= kUpdateInterval && delays_.size() >= kMinDelayCount) {
    const auto quantile =
        delays_.begin() + static_cast<ptrdiff_t>(options_.quantile * delays_.size());
    std::ranges::nth_element(delays_, quantile);
    update_rate(now, *quantile);
    delays_.clear();
  }
}

void CongestionLimiter::charge(double units) {
  if (is_limiting_) {
    tokens_ = std::max(tokens_, -rate_ * kMaxDebtSeconds) - units;
  }
}

Time CongestionLimiter::get_ready_time(Time now) {
  is_limiting_ = is_limiting_ && now - interval_start_ < kFeedbackTimeout;
  if (!is_limiting_) {
    return now;
  }
  const double elapsed = to_seconds(now - std::exchange(refill_time_, now));
  tokens_ = std::min(tokens_ + rate_ * elapsed, rate_ * kBurstSeconds);
  return tokens_ >= 0 ? now : now + from_seconds(-tokens_ / rate_) + 1us;
}

std::optional<double> CongestionLimiter::get_capacity(Time now) const {
  if (congested_seconds_ < kCapacitySeconds || now - congestion_time_ > kCapacityLifetime) {
    return std::nullopt;
  }
  return std::max(capacity_, throughput_);
}

Duration CongestionLimiter::get_long_queue_delay() const {
  const bool has_carried_device_rate =
      device_rate_ && peak_throughput_ > kDeviceRateFraction * *device_rate_;
  return has_carried_device_rate ? kLongQueueDelayAtDeviceRate : kLongQueueDelay;
}

bool CongestionLimiter::confirm_bottleneck(Time now, Duration delay) {
  if (delay <= get_long_queue_delay()) {
    long_queue_start_.reset();
  } else {
    long_queue_start_ = long_queue_start_.value_or(now);
    if (now - *long_queue_start_ >= (is_limiting_ ? kReconfirmationTime : kConfirmationTime)) {
      confirmation_expiry_ = now + kConfirmationLifetime;
    }
  }
  return now < confirmation_expiry_;
}

void CongestionLimiter::update_rate(Time now, Duration delay) {
  const double interval = to_seconds(now - std::exchange(interval_start_, now));
  const double step = std::min(interval, kThroughputSeconds);
  throughput_ = std::lerp(throughput_, std::exchange(delivered_units_, 0) / interval,
                          step / kThroughputSeconds);
  peak_throughput_ = std::max(throughput_, peak_throughput_ / (1 + interval / kPeakSeconds));
  const bool is_confirmed = confirm_bottleneck(now, delay);
  if (!is_confirmed && !is_limiting_) {
    return;
  }
  if (delay > options_.target_delay) {
    const bool is_new_congestion = now - std::exchange(congestion_time_, now) > kCapacityLifetime;
    congested_seconds_ =
        is_new_congestion ? step : std::min(kCapacitySeconds, congested_seconds_ + step);
    capacity_ = std::lerp(capacity_, throughput_, step / congested_seconds_);
  }
  // Lifting the limit at once would move the scheduler's whole backlog into the network.
  const Duration target = is_confirmed ? get_target(now) : 2 * get_long_queue_delay();
  if (delay > target) {
    // A bottleneck with a standing queue delivers at its full rate.
    bottleneck_rate_ = throughput_;
    queue_time_ = now;
    is_limiting_ = true;
  } else if (is_limiting_) {
    const double seconds_without_queue = to_seconds(now - queue_time_);
    bottleneck_rate_ *= 1 + step * seconds_without_queue / std::pow(kRecoverySeconds, 2);
    is_limiting_ = bottleneck_rate_ < 2 * throughput_;
  }
  const double drain_fraction =
      std::min(kMaxDrainFraction, to_seconds(delay - target) / kDrainSeconds);
  rate_ = std::max({kMinRate, options_.min_peak_fraction * peak_throughput_,
                    bottleneck_rate_ * (1 - drain_fraction)});
}

}  // namespace flowdisk
