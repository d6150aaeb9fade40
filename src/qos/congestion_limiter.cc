#include "qos/congestion_limiter.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace flowdisk {
namespace {

constexpr Duration kUpdateInterval = 5ms;
constexpr size_t kMinDelayCount = 4;
constexpr size_t kMaxDelayCount = 256;
/// A shorter period of high delay is scheduling noise, not a standing queue.
constexpr Duration kActivationTime = 20ms;
/// Without delay samples for this long, the limit ends.
constexpr Duration kFeedbackTimeout = 1s;

/// The proportional term drains an excess queue in this time. It is several feedback delays long.
constexpr double kDrainSeconds = 0.05;
constexpr double kIntegralSeconds = 0.15;
/// Without a queue, the rate grows faster and faster, and doubles in about this time.
constexpr double kRecoverySeconds = 0.5;
constexpr double kPeakDecaySeconds = 10;
/// A delay that the limiter does not cause cannot push the rate below these.
constexpr double kMinPeakFraction = 0.1;
constexpr double kMinRate = 100;

constexpr double kBurstSeconds = 0.001;
constexpr double kMaxDebtSeconds = 0.02;

}  // namespace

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
  interval_units_ += units;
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

void CongestionLimiter::update_rate(Time now, Duration delay) {
  const Duration interval = now - std::exchange(interval_start_, now);
  const double step = std::min(to_seconds(interval), kDrainSeconds);
  const double interval_throughput = std::exchange(interval_units_, 0) / to_seconds(interval);
  throughput_ += (interval_throughput - throughput_) * step / kDrainSeconds;
  peak_throughput_ = std::max(throughput_, peak_throughput_ * (1 - step / kPeakDecaySeconds));

  if (delay <= options_.target_delay || interval >= kFeedbackTimeout) {
    last_low_delay_time_ = now;
  }
  if (!is_limiting_) {
    if (now - last_low_delay_time_ < kActivationTime) {
      return;
    }
    is_limiting_ = true;
    bottleneck_rate_ = throughput_;
  }
  if (delay > options_.target_delay / 4) {
    last_queue_time_ = now;
    congestion_expiry_ = now + from_seconds(kDrainSeconds);
  }

  const double error = std::max(-0.75, to_seconds(options_.target_delay - delay) / kDrainSeconds);
  const double recovery = to_seconds(now - last_queue_time_) / std::pow(kRecoverySeconds, 2);
  const double min_rate = std::max(kMinRate, kMinPeakFraction * peak_throughput_);
  bottleneck_rate_ =
      std::max({bottleneck_rate_ * (1 + step * (error / kIntegralSeconds + recovery)),
                throughput_ / 2, min_rate});
  rate_ = std::max(min_rate, bottleneck_rate_ * (1 + error));
  is_limiting_ = error < 0 || bottleneck_rate_ < 2 * throughput_;
}

}  // namespace flowdisk
