#include "qos/capacity_estimator.h"

#include <algorithm>
#include <array>
#include <cmath>

namespace flowdisk {
namespace {

constexpr size_t kSampleCount = 9;
constexpr Duration kPassiveSampleTime = 100ms;
constexpr Duration kProbeSampleTime = 20ms;
/// One probe sample per period saturates the device for 0.4% of the time, which stays out of p99.
constexpr Duration kVerificationPeriod = 5s;
constexpr double kVerificationTolerance = 0.05;

}  // namespace

void CapacityEstimator::start_probe() {
  state_ = State::kMeasuring;
  samples_.clear();
}

void CapacityEstimator::record_progress(Time now, uint64_t completed_units, bool is_saturated) {
  if (!is_saturated) {
    sample_start_.reset();
    if (!is_probing() && last_sample_time_ && now - *last_sample_time_ >= kVerificationPeriod) {
      state_ = State::kVerifying;
    }
    return;
  }
  // A sample runs from one completion to another, so that it counts no partial job.
  if (completed_units == 0) {
    return;
  }
  if (sample_start_) {
    sample_units_ += completed_units;
    const Duration elapsed = now - *sample_start_;
    if (elapsed < (is_probing() ? kProbeSampleTime : kPassiveSampleTime)) {
      return;
    }
    add_sample(static_cast<double>(sample_units_) / to_seconds(elapsed));
    last_sample_time_ = now;
  }
  sample_start_ = now;
  sample_units_ = 0;
}

void CapacityEstimator::add_sample(double rate) {
  if (state_ == State::kVerifying) {
    if (std::abs(rate - capacity_) <= kVerificationTolerance * capacity_) {
      state_ = State::kPassive;
      return;
    }
    start_probe();
  }
  samples_.push_back(rate);
  if (samples_.size() < kSampleCount) {
    return;
  }
  std::array<double, kSampleCount> sorted{};
  std::ranges::partial_sort_copy(samples_, sorted);
  samples_.pop_front();
  capacity_ = sorted[kSampleCount / 2];
  peak_capacity_ = std::max(peak_capacity_, capacity_);
  state_ = State::kPassive;
}

}  // namespace flowdisk
