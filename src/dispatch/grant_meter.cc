#include "dispatch/grant_meter.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace flowdisk {
namespace {

constexpr Duration kMaxLag = GrantMeter::kMaxDoublingCount * GrantMeter::kDoublingTime;

}  // namespace

void GrantMeter::set_grant(FlowGrant grant, Time now) {
  advance_time(now);
  // The part of the factor that the change of the grant explains is out of date.
  const double doubling_count = std::log2((1 + grant.surplus_units) / (1 + grant_.surplus_units));
  const Duration lag = lag_ + from_seconds(doubling_count * to_seconds(kDoublingTime));
  lag_ = now < grant_.expiry ? std::clamp(lag, std::min(lag_, {}), std::max(lag_, {})) : 0s;
  grant_ = grant;
}

void GrantMeter::add_congested_fragment(Time now) {
  advance_time(now);
  ++congested_count_;
}

void GrantMeter::remove_congested_fragment(Time now) {
  advance_time(now);
  --congested_count_;
}

void GrantMeter::charge(Time now, double units) {
  advance_time(now);
  charged_units_.add(now, units);
  // However low the grant is, the lead then grows no faster than it decays without congestion.
  const double rate =
      std::max({1.0, grant_.surplus_units, lag_ < 0s ? charged_units_.get_rate(now) / 2 : 0});
  const Duration min_lag = congested_count_ > 0 ? -kMaxLag : std::min<Duration>(lag_, 0s);
  lag_ = std::max(min_lag, lag_ - from_seconds(units / rate));
}

double GrantMeter::get_factor(Time now) const {
  return now < grant_.expiry ? std::exp2(to_seconds(lag_) / to_seconds(kDoublingTime)) : 1;
}

Duration GrantMeter::get_congested_time(Time now) const {
  return congested_time_ + (congested_count_ > 0 ? now - time_ : 0s);
}

void GrantMeter::advance_time(Time now) {
  congested_time_ = get_congested_time(now);
  const Duration max_lag = congested_count_ > 0 ? kMaxLag : std::max<Duration>(lag_, 0s);
  lag_ = std::min(max_lag, lag_ + (now - std::exchange(time_, now)));
}

}  // namespace flowdisk
