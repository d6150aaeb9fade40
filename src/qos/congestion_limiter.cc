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

/// These two compare with the mean throughput of `kMeanSeconds`.
constexpr double kRisingRateFactor = 1.15;
constexpr double kDeviceRateFraction = 0.8;
constexpr double kMeanSeconds = 1;

/// The target rises by `kMaxExtraDelay` in `kRelaxationTime`.
constexpr Duration kMaxExtraDelay = 20ms;
constexpr Duration kRelaxationTime = 10s;

/// An excess queue drains in this time. It is several feedback delays long.
constexpr double kDrainSeconds = 0.05;
constexpr double kMaxDrainFraction = 0.75;
constexpr double kThroughputSeconds = 0.1;
/// A smaller excess delay, as one fragment causes, moves the bottleneck's rate only part of the
/// way.
constexpr double kFullWeightDelaySeconds = 0.02;
/// Without a queue, the rate grows faster and faster: by 65% in this time.
constexpr double kRecoverySeconds = 0.5;
constexpr double kMinRate = 500;
constexpr double kPeakSeconds = 60;
/// `Options::min_peak_fraction` applies after the first queue has had this long to drain, and not
/// above a delay that only a queue explains.
constexpr Duration kInitialDrainTime = 500ms;
constexpr Duration kMaxFloorDelay = 200ms;
constexpr Duration kMaxFloorDelayAtRisk = 50ms;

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

void CongestionLimiter::record_arrival(Time now, const JobTag& tag) {
  record_delivery(tag.get_network_units());
  if (tag.is_at_risk) {
    tighten_target(now);
  }
  if (tag.transit_delay) {
    record_delay(now, *tag.transit_delay);
  }
}

void CongestionLimiter::charge(double units) {
  charged_units_ += units;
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
  // `throughput_` overshoots in a burst, and `mean_throughput_` after a slowdown.
  return std::max(capacity_, std::min(throughput_, mean_throughput_));
}

std::optional<double> CongestionLimiter::get_overloaded_throughput(Time now) const {
  const bool is_overloaded = is_limiting_ &&
                             interval_start_ - limit_start_time_ > kInitialDrainTime &&
                             delay_ > kMaxExtraDelay && is_reservation_at_risk(now);
  return is_overloaded ? std::optional(std::max(capacity_, throughput_)) : std::nullopt;
}

double CongestionLimiter::get_floor_rate(Time now) const {
  const Duration max_delay = is_reservation_at_risk(now) ? kMaxFloorDelayAtRisk : kMaxFloorDelay;
  const bool has_floor = now - limit_start_time_ >= kInitialDrainTime && delay_ < max_delay;
  return has_floor ? options_.min_peak_fraction * peak_throughput_ : 0;
}

bool CongestionLimiter::is_reservation_at_risk(Time now) const {
  return tightening_time_ > now - kFeedbackTimeout;
}

void CongestionLimiter::update_throughput(double interval_seconds) {
  const double weight = std::min(1.0, interval_seconds / kThroughputSeconds);
  throughput_ =
      std::lerp(throughput_, std::exchange(delivered_units_, 0) / interval_seconds, weight);
  charged_rate_ =
      std::lerp(charged_rate_, std::exchange(charged_units_, 0) / interval_seconds, weight);
  // A burst of read requests raises only the first of the two rates.
  const double rate = std::min(throughput_, charged_rate_);
  mean_throughput_ =
      std::lerp(mean_throughput_, rate, std::min(1.0, interval_seconds / kMeanSeconds));
  peak_throughput_ = std::max(rate, peak_throughput_ / (1 + interval_seconds / kPeakSeconds));
}

void CongestionLimiter::update_capacity(Time now, double step_seconds) {
  const bool is_new_congestion = now - std::exchange(congestion_time_, now) > kCapacityLifetime;
  congested_seconds_ = is_new_congestion
                           ? step_seconds
                           : std::min(kCapacitySeconds, congested_seconds_ + step_seconds);
  capacity_ = std::lerp(capacity_, throughput_, step_seconds / congested_seconds_);
}

void CongestionLimiter::update_bottleneck_rate(Time now, Duration excess_delay,
                                               double step_seconds) {
  if (excess_delay > 0s) {
    // A bottleneck with a standing queue delivers at its full rate.
    bottleneck_rate_ = std::lerp(
        bottleneck_rate_, throughput_,
        is_limiting_ ? std::min(1.0, to_seconds(excess_delay) / kFullWeightDelaySeconds) : 1);
    queue_time_ = now;
    if (!std::exchange(is_limiting_, true)) {
      limit_start_time_ = now;
    }
  } else if (is_limiting_) {
    const double seconds_without_queue = to_seconds(now - queue_time_);
    bottleneck_rate_ *= 1 + step_seconds * seconds_without_queue / std::pow(kRecoverySeconds, 2);
    is_limiting_ = bottleneck_rate_ < 2 * throughput_;
  }
}

void CongestionLimiter::update_rate(Time now, Duration delay) {
  const double interval_seconds = to_seconds(now - std::exchange(interval_start_, now));
  const double step_seconds = std::min(interval_seconds, kThroughputSeconds);
  update_throughput(interval_seconds);
  delay_ = delay;
  detector_.record_observation(
      now,
      {.delay = delay,
       .is_rate_rising =
           std::max(throughput_, charged_rate_) > kRisingRateFactor * mean_throughput_,
       .is_at_device_rate = device_rate_ && mean_throughput_ > kDeviceRateFraction * *device_rate_,
       .is_limiting = is_limiting_});
  const bool is_confirmed = detector_.is_confirmed(now);
  // Lifting the limit at once would move the scheduler's whole backlog into the network.
  const Duration excess_delay =
      delay - (is_confirmed ? get_target(now) : 2 * BottleneckDetector::kLongDelay);
  if (is_confirmed || is_limiting_) {
    if (delay > options_.target_delay) {
      update_capacity(now, step_seconds);
    }
    update_bottleneck_rate(now, excess_delay, step_seconds);
  }
  if (is_limiting_) {
    const double drain_fraction =
        std::min(kMaxDrainFraction, to_seconds(excess_delay) / kDrainSeconds);
    rate_ = std::max({kMinRate, get_floor_rate(now), bottleneck_rate_ * (1 - drain_fraction)});
  }
}

}  // namespace flowdisk
