#include "qos/surplus_ramp.h"

#include <algorithm>
#include <utility>

namespace flowdisk {
namespace {

constexpr Duration kUpdateInterval = 500us;
constexpr double kRateSeconds = 0.1;
constexpr double kPeakSeconds = 1;
constexpr double kBurstSeconds = 0.005;

/// The surplus may be this multiple of its recent peak, plus the larger of a fraction of the due
/// rate and the rest of a fraction of the device's rate.
constexpr double kGrowthFactor = 2;
constexpr double kInitialDueFraction = 0.1;
constexpr double kInitialDeviceFraction = 0.25;
/// For a forwarder, which has no device.
constexpr double kDefaultInitialRate = 2500;

constexpr double kMinDueRate = 10;
/// A total rate above this fraction of the device's lifts the limit for `kUnlimitedTime`.
constexpr double kProvedDeviceFraction = 0.8;
constexpr Duration kUnlimitedTime = 10s;

}  // namespace

void SurplusRamp::charge(double units, bool is_due) {
  (is_due ? due_units_ : surplus_units_) += units;
}

Time SurplusRamp::get_ready_time(Time now) {
  if (now - update_time_ >= kUpdateInterval) {
    update_rate(now);
  }
  if (rate_ == 0 || surplus_units_ <= tokens_) {
    return now;
  }
  return update_time_ + std::max(kUpdateInterval, from_seconds((surplus_units_ - tokens_) / rate_));
}

void SurplusRamp::update_rate(Time now) {
  const double elapsed = to_seconds(now - std::exchange(update_time_, now));
  const auto update_average = [elapsed](double units, double& rate, double& peak_rate) {
    rate = (rate * kRateSeconds + units) / (kRateSeconds + elapsed);
    peak_rate = std::max(rate, peak_rate / (1 + elapsed / kPeakSeconds));
  };
  tokens_ -= rate_ > 0 ? surplus_units_ : 0;
  update_average(std::exchange(due_units_, 0), due_rate_, peak_due_rate_);
  update_average(std::exchange(surplus_units_, 0), surplus_rate_, peak_surplus_rate_);
  if (device_rate_ > 0 && due_rate_ + surplus_rate_ > kProvedDeviceFraction * device_rate_) {
    unlimited_end_time_ = now + kUnlimitedTime;
  }
  const double initial_total_rate =
      device_rate_ > 0 ? kInitialDeviceFraction * device_rate_ : kDefaultInitialRate;
  const double initial_rate =
      std::max(kInitialDueFraction * peak_due_rate_, initial_total_rate - peak_due_rate_);
  const double rate = initial_rate + kGrowthFactor * peak_surplus_rate_;
  tokens_ = std::min(tokens_ + rate * elapsed, (rate + peak_due_rate_) * kBurstSeconds);
  rate_ = peak_due_rate_ >= kMinDueRate && now >= unlimited_end_time_ ? rate : 0;
}

}  // namespace flowdisk
