#include "qos/surplus_budget.h"

#include <algorithm>
#include <utility>

#include "qos/reservation_clock.h"

namespace flowdisk {
namespace {

/// P5 allows 0.5 ms above the idle latency, and a write waits for the slower of two servers.
constexpr double kMinDelaySeconds = 0.0004;
/// The target without a stricter one. It keeps paced flows, pings and the feedback itself fast.
constexpr double kMaxDelaySeconds = to_seconds(kAveragingTime) / 2;
/// A delay in which fewer units pass is jitter or one fragment's transfer, and no queue.
constexpr double kMinQueueUnits = 2 * count_units(kMaxFragmentBytes);
/// See `SurplusBudget::growth_`. It rises by this much in each `kAveragingTime` without a queue.
constexpr double kMinGrowth = 0.25;
constexpr double kMarginFraction = kReservationMargin - 1;

}  // namespace

void SurplusBudget::record_headroom(Time now, Headroom headroom) {
  if (!headroom.latency.has_value() || !headroom.max_latency.has_value()) {
    return;
  }
  const double latency = to_seconds(headroom.latency.get_value());
  const double max_latency = to_seconds(headroom.max_latency.get_value());
  const double target_latency = to_seconds(headroom.target_latency.get_value());
  // Most of that flow's excess time goes elsewhere.
  if (latency - max_latency > 2 * meter_.get_delay()) {
    return;
  }
  double allowance = std::max(kMinDelaySeconds, kMarginFraction * max_latency);
  double urgency = std::max(0.0, 1 - target_latency / max_latency);
  if (headroom.is_chronic != 0) {
    const double queue_seconds = kMinQueueUnits / std::max(1.0, get_throughput(now));
    allowance = std::max(allowance, queue_seconds);
    urgency = 0;
    if (latency > max_latency) {
      shortfall_time_ = now;
      overload_time_ = idle_delay_ > std::max(queue_seconds, max_latency) ? now : overload_time_;
    }
  }
  const double target = meter_.get_mean_delay() + target_latency - latency;
  target_.record_value(
      now, {std::max(target, idle_delay_ + allowance), std::max(allowance, max_latency), urgency});
}

Time SurplusBudget::get_ready_time(Time now) {
  update_rate(now);
  const double elapsed = to_seconds(now - std::exchange(refill_time_, now));
  tokens_ = std::min(tokens_ + rate_ * elapsed, rate_ * kMaxDelaySeconds);
  if (tokens_ >= 0) {
    return now;
  }
  wait_time_ = now;
  limit_time_ = is_rate_from_delay_ ? now : limit_time_;
  return now + from_seconds(std::min(-tokens_ / rate_, to_seconds(kUpdateInterval))) + 1us;
}

void SurplusBudget::charge(Time now, double units, bool is_due) {
  (is_due ? new_due_units_ : new_surplus_units_) += units;
  if (!is_due) {
    // The debt of jobs that pass outside the budget is bounded.
    tokens_ = std::max(tokens_, -rate_ * to_seconds(kMaxLateness)) - units;
  }
  update_rate(now);
}

void SurplusBudget::update_rate(Time now) {
  if (now - update_time_ < kUpdateInterval) {
    return;
  }
  const Duration elapsed = now - std::exchange(update_time_, now);
  // A pause of this process is no time in which the rate had an effect.
  const double step_seconds = to_seconds(std::min(elapsed, kAveragingTime));
  meter_.update_delays(now, elapsed);
  update_use(now, elapsed);
  update_idle_delay(now, step_seconds);
  const DelayTarget target = target_.get_value(now);
  const double delay_rate = follow_target(now, target, step_seconds);
  const double use_rate = follow_use(now, target, step_seconds);
  is_rate_from_delay_ = delay_rate < use_rate;
  rate_ = std::max(floor_rate_, std::min(delay_rate, use_rate));
}

void SurplusBudget::update_use(Time now, Duration elapsed) {
  throughput_trend_.add(now, new_due_units_ + new_surplus_units_);
  due_trend_.add(now, new_due_units_);
  const double seconds = to_seconds(elapsed);
  due_units_.add_level(now, std::exchange(new_due_units_, 0) / seconds, elapsed);
  surplus_units_.add_level(now, std::exchange(new_surplus_units_, 0) / seconds, elapsed);
  floor_rate_ = std::max(1.0, kMarginFraction * get_due_rate(now));
}

void SurplusBudget::update_idle_delay(Time now, double step_seconds) {
  const double difference = meter_.get_mean_delay() - idle_delay_;
  // Exactly at the floor, this would stop as soon as the target is met, and no surplus would
  // return.
  if (rate_ <= 2 * floor_rate_ && shortfall_time_ > now - kAveragingTime) {
    idle_delay_ += difference * step_seconds / to_seconds(kTrendTime);
  } else if (difference < 0) {
    idle_delay_ += difference * step_seconds / to_seconds(kMaxLateness);
  }
}

// A proportional-integral controller, whose integral is `balanced_rate_`.
double SurplusBudget::follow_target(Time now, const DelayTarget& target, double step_seconds) {
  // The device's own scheduler bounds the wait of paced flows there.
  const double transit_excess = meter_.get_transit_delay() - idle_delay_ - kMaxDelaySeconds;
  shortfall_time_ = transit_excess > 0 ? now : shortfall_time_;
  const double excess = std::max(meter_.get_delay() - target.seconds, transit_excess);
  if (excess > 0) {
    if (!balanced_rate_ || limit_time_ < now - kMaxLateness) {
      const double use = surplus_units_.get_rate(now);
      balanced_rate_ = std::min(balanced_rate_.value_or(use), use);
    }
    excess_time_ = now;
  } else if (excess_time_ < now - kTrendTime) {
    balanced_rate_.reset();
  }
  if (!balanced_rate_) {
    return std::numeric_limits<double>::infinity();
  }
  const double error = std::max(-1.0, excess / std::min(target.scale_seconds, kMaxDelaySeconds));
  const double urgency = excess > 0 ? target.urgency : 0;
  const double decay_rate =
      std::min((error + urgency) / to_seconds(kTrendTime), 1 / to_seconds(kMaxLateness));
  // At the floor, a lower integral would only delay the recovery.
  if (excess <= 0 || rate_ > floor_rate_) {
    balanced_rate_ = std::max(floor_rate_, *balanced_rate_ * (1 - decay_rate * step_seconds));
  }
  return *balanced_rate_ * (1 - excess / to_seconds(kAveragingTime)) * (1 - urgency);
}

// Reports of a queue pass through that queue, so a rate that grew freely would outrun them.
double SurplusBudget::follow_use(Time now, const DelayTarget& target, double step_seconds) {
  const bool has_queue =
      meter_.get_transit_delay() > kMinGrowth * std::min(target.seconds / 2, kMaxDelaySeconds);
  const bool is_binding = wait_time_ > now - kAveragingTime && !is_rate_from_delay_;
  growth_ = is_binding && !has_queue
                ? growth_ + kMinGrowth * step_seconds / to_seconds(kAveragingTime)
                : kMinGrowth;
  const double due_rate = due_units_.get_rate(now);
  const double surplus_rate = surplus_units_.get_rate(now);
  return std::max(kMinGrowth * nominal_rate_ - due_rate / kMinGrowth,
                  surplus_rate + growth_ * (due_rate + surplus_rate));
}

}  // namespace flowdisk
