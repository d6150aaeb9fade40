#include "forwarding/capacity_meter.h"

#include <algorithm>
#include <numeric>
#include <utility>

namespace flowdisk {
namespace {

/// With fewer units in a period, timers and reports account for much of the busy time.
constexpr double kMinPeriodUnits = 25;
constexpr size_t kMinRateCount = 4;
constexpr size_t kMaxRateCount = 8;
constexpr Duration kSaturationLifetime = 60s;

void append_rate(std::deque<double>& rates, double rate) {
  rates.push_back(rate);
  if (rates.size() > kMaxRateCount) {
    rates.pop_front();
  }
}

double compute_mean_rate(const std::deque<double>& rates) {
  return rates.size() < kMinRateCount ? 0 : std::reduce(rates.begin(), rates.end()) / rates.size();
}

}  // namespace

void CapacityMeter::end_period(Time now, uint64_t forwarded_units, Duration busy_time,
                               bool is_limiting) {
  const auto units =
      static_cast<double>(forwarded_units - std::exchange(forwarded_units_, forwarded_units));
  const double rate = units / to_seconds(now - std::exchange(period_start_, now));
  const double busy_seconds = to_seconds(busy_time - std::exchange(busy_time_, busy_time));
  append_rate(rates_, rate);
  if (units >= kMinPeriodUnits && busy_seconds > 0) {
    append_rate(busy_rates_, units / busy_seconds);
  }
  if (is_limiting) {
    append_rate(saturated_rates_, rate);
    saturation_time_ = now;
  } else if (now - saturation_time_ > kSaturationLifetime) {
    saturated_rates_.clear();
  }
}

double CapacityMeter::get_capacity() const {
  const double saturated_rate = compute_mean_rate(saturated_rates_);
  return saturated_rate > 0 ? std::max(saturated_rate, compute_mean_rate(rates_))
                            : compute_mean_rate(busy_rates_);
}

}  // namespace flowdisk
