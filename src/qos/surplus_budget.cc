#include "qos/surplus_budget.h"

#include <algorithm>
#include <cmath>
#include <cstdio>
#include <utility>

#include "qos/reservation_clock.h"

namespace flowdisk {
namespace {

/// P5 owes no flow a latency below that of an idle pool plus 0.5 ms.
const double kMinDelaySeconds = tune("T_MIN", 0.0003);
/// The target without a stricter signal. It bounds the latency of paced flows and of pings.
const double kMaxDelaySeconds = tune("T_MAX", 0.025);
/// An excess delay drains in this time, which is several feedback delays long.
const double kDrainSeconds = tune("T_DRAIN", 0.05);
/// Per second and per relative error of the delay.
const double kGainDown = tune("T_DOWN", 1);
const double kGainUp = tune("T_UP", 1);
const double kMaxError = tune("T_ERR", 4);
/// The surplus exceeds its recent rate by this fraction of the throughput at most.
const double kGrowthFraction = tune("T_GROW", 0.25);
const double kBurst = tune("T_BURST", 0.02);
const double kFloorFraction = tune("T_FLOOR", 0.03);
const double kUrgent = tune("T_URG", 10), kAcc = tune("T_ACC", 0), kAdd = tune("T_ADD", 0.1), kPd = tune("T_PD", 0);
const double kQueueUnits = tune("T_QUEUE", 16);
const bool kTrace = tune("T_TRACE", 0) > 0;

}  // namespace

void SurplusBudget::record_delay(Duration delay) {
  // Memory stays bounded while nothing calls `update_rate`.
  if (delays_.size() < UINT8_MAX) {
    delays_.push_back(delay);
  }
}

void SurplusBudget::record_service_time(Time now, Duration time) {
  shortest_service_time_ = std::min(shortest_service_time_, time);
  service_count_.add(now, 1);
  service_seconds_.add(now, to_seconds(time - shortest_service_time_));
}

void SurplusBudget::record_headroom(Time now, Headroom headroom) {
  if (!headroom.latency.has_value() || !headroom.max_latency.has_value()) {
    return;
  }
  const double latency = to_seconds(headroom.latency.get_value());
  const double max_latency = to_seconds(headroom.max_latency.get_value());
  const double target_latency = to_seconds(headroom.target_latency.get_value());
  // Most of that flow's excess time goes elsewhere.
  if (latency - max_latency > 2 * delay_) {
    return;
  }
  const double target = mean_delay_ + target_latency - latency;
  // A shorter delay is within the margin of the flow's deadlines.
  const double min_delay = std::max(kMinDelaySeconds, (kReservationMargin - 1) * max_latency);
  if (headroom.is_chronic == 0) {
    target_.record_value(now, {std::max(target, idle_delay_ + min_delay), max_latency,
                               std::max(0.0, 1 - target_latency / max_latency)});
    return;
  }
  const double queue_seconds = kQueueUnits / std::max(1.0, get_throughput(now));
  const double allowance = std::max(min_delay, queue_seconds);
  target_.record_value(now, {std::max(target, idle_delay_ + allowance), std::max(allowance, max_latency)});
  if (latency > max_latency) {
    shortfall_time_ = now;
    overload_time_ = idle_delay_ > std::max(queue_seconds, max_latency) ? now : overload_time_;
  }
}

Time SurplusBudget::get_ready_time(Time now) {
  update_rate(now);
  const double elapsed = to_seconds(now - std::exchange(refill_time_, now));
  tokens_ = std::min(tokens_ + rate_ * elapsed, rate_ * kBurst);
  if (tokens_ >= 0) {
    return now;
  }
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

void SurplusBudget::update_delay(Time now, double elapsed_seconds) {
  if (delays_.size() >= 3 || (now - median_time_ > kAveragingTime && !delays_.empty())) {
    const auto median = delays_.begin() + static_cast<ptrdiff_t>((delays_.size() - 1) / 2);
    std::ranges::nth_element(delays_, median);
    median_delay_ = std::max(0.0, to_seconds(*median));
    median_time_ = now;
    delays_.clear();
  } else if (now - median_time_ > kMaxLateness) {
    median_delay_ = 0;
  }
  delay_ = median_delay_ + service_seconds_.get_sum(now) / std::max(1.0, service_count_.get_sum(now));
  mean_delay_ = std::lerp(delay_, mean_delay_, std::exp(-elapsed_seconds / to_seconds(kHeadroomTime)));
}

void SurplusBudget::update_rate(Time now) {
  if (now - update_time_ < kUpdateInterval) {
    return;
  }
  const double elapsed = to_seconds(now - std::exchange(update_time_, now));
  // A pause of this process is no time in which the rate had an effect.
  const double step = std::min(elapsed, to_seconds(kAveragingTime));
  update_delay(now, elapsed);
  throughput_trend_.add(now, new_due_units_ + new_surplus_units_);
  due_trend_.add(now, new_due_units_);
  due_units_.add_level(now, std::exchange(new_due_units_, 0) / elapsed, from_seconds(elapsed));
  surplus_units_.add_level(now, std::exchange(new_surplus_units_, 0) / elapsed, from_seconds(elapsed));
  const double due_rate = due_units_.get_rate(now);
  const double surplus_rate = surplus_units_.get_rate(now);
  const double floor_rate = std::max(1.0, kFloorFraction * due_trend_.get_rate(now));

  if (rate_ <= floor_rate && shortfall_time_ > now - kAveragingTime) {
    idle_delay_ += (mean_delay_ - idle_delay_) * step / to_seconds(kTrendTime);
  } else if (mean_delay_ < idle_delay_) {
    idle_delay_ += (mean_delay_ - idle_delay_) * step / to_seconds(kMaxLateness);
  }
  const DelayTarget target = target_.get_value(now);
  const double excess =
      std::max(delay_ - target.seconds,
               median_delay_ - idle_delay_ - kMaxDelaySeconds);
  const double scale = target.scale_seconds > 0 ? std::min(target.scale_seconds, kMaxDelaySeconds)
                                                : kMaxDelaySeconds;
  const double error = std::clamp(excess / scale, -1.0, kMaxError);
  const double growth = (due_trend_.get_sum(now) < 1 ? 1 : kGrowthFraction);
  const double max_rate =
      std::max(nominal_rate_ / 4 - 4 * due_rate, surplus_rate + growth * (due_rate + surplus_rate));

  if (excess > 0) {
    if (!balanced_rate_ || limit_time_ < now - kMaxLateness) {
      balanced_rate_ = std::min(balanced_rate_.value_or(surplus_rate), surplus_rate);
    }
    excess_time_ = now;
    *balanced_rate_ *= rate_ > floor_rate ? 1 - (kGainDown * error + kUrgent * target.urgency) * step : 1;
  } else if (balanced_rate_) {
    const double quiet_seconds = to_seconds(now - excess_time_);
    *balanced_rate_ -=
        kGainUp * (1 + kAcc * quiet_seconds) * error * step * (*balanced_rate_ + kAdd * due_rate);
    if (*balanced_rate_ > 2 * max_rate) {
      balanced_rate_.reset();
    }
  }
  double delay_rate = max_rate;
  if (balanced_rate_) {
    balanced_rate_ = std::max(*balanced_rate_, floor_rate);
    delay_rate = *balanced_rate_ - excess / kDrainSeconds * (*balanced_rate_ + kPd * due_rate);
  }
  is_rate_from_delay_ = delay_rate < max_rate;
  rate_ = std::max(floor_rate, std::min(delay_rate, max_rate));
  if (kTrace) {
    std::fprintf(stderr,
                 "B %.0f %p t %.3f due %.0f sur %.0f bal %.0f rate %.0f floor %.0f delay %.2f idle %.2f "
                 "target %.2f scale %.2f\n",
                 nominal_rate_, (void*)this, to_seconds(now.time_since_epoch()), due_rate, surplus_rate,
                 balanced_rate_.value_or(-1), rate_, floor_rate, delay_ * 1e3, idle_delay_ * 1e3,
                 target.seconds * 1e3, scale * 1e3);
  }
}

}  // namespace flowdisk
