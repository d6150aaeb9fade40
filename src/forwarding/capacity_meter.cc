#include "forwarding/capacity_meter.h"

#include <algorithm>
#include <numeric>
#include <utility>

namespace flowdisk {
namespace {

/// On each side. Hosts keep about 3 ms on both sides together.
constexpr Duration kMinQueueDelay = 500us;
constexpr uint64_t kMinDelayCount = 16;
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

void CapacityMeter::record_delay(Duration total_delay, Duration server_side_delay) {
  const Duration shorter_delay = std::min(server_side_delay, total_delay - server_side_delay);
  ++delay_count_;
  // The two delays are from different requests, so their difference has an error in proportion.
  queued_count_ += shorter_delay > std::max(kMinQueueDelay, total_delay / 8) ? 1 : 0;
}

void CapacityMeter::end_period(Time now, uint64_t forwarded_units, Duration busy_time) {
  const auto units =
      static_cast<double>(forwarded_units - std::exchange(forwarded_units_, forwarded_units));
  const double rate = units / to_seconds(now - std::exchange(period_start_, now));
  const double busy_seconds = to_seconds(busy_time - std::exchange(busy_time_, busy_time));
  append_rate(rates_, rate);
  if (units >= kMinPeriodUnits && busy_seconds > 0) {
    append_rate(busy_rates_, units / busy_seconds);
  }
  if (delay_count_ >= kMinDelayCount && 2 * queued_count_ > delay_count_) {
    append_rate(saturated_rates_, rate);
    saturation_time_ = now;
  } else if (now - saturation_time_ > kSaturationLifetime) {
    saturated_rates_.clear();
  }
  delay_count_ = 0;
  queued_count_ = 0;
}

double CapacityMeter::get_capacity() const {
  const double saturated_rate = compute_mean_rate(saturated_rates_);
  return saturated_rate > 0 ? std::max(saturated_rate, compute_mean_rate(rates_))
                            : compute_mean_rate(busy_rates_);
}

}  // namespace flowdisk
