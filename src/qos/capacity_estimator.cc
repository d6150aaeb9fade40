#include "qos/capacity_estimator.h"

#include <algorithm>
#include <utility>

namespace flowdisk {
namespace {

constexpr size_t kSampleCount = 9;
constexpr size_t kWriteSampleCount = 3;
/// A sample with fewer writes says too little about their cost. If the other readers of the device
/// leave no better one for a second, the previous cost stays.
constexpr double kMinWriteFraction = 0.5;
constexpr size_t kMaxWriteAttemptCount = 50;
constexpr Duration kPassiveSampleTime = 100ms;
constexpr Duration kProbeSampleTime = 20ms;
/// One probe sample per period saturates the device for 0.4% of the time, which stays out of p99.
constexpr Duration kVerificationPeriod = 5s;
constexpr double kVerificationTolerance = 0.05;

}  // namespace

void CapacityEstimator::start_probe() {
  state_ = State::kMeasuringReads;
  is_write_probe_pending_ = true;
  samples_.clear();
  write_costs_.clear();
  write_attempt_count_ = 0;
}

void CapacityEstimator::record_progress(Time now, Progress completed, bool is_saturated) {
  if (!is_saturated) {
    sample_start_.reset();
    if (!is_probing() && last_sample_time_ && now - *last_sample_time_ >= kVerificationPeriod) {
      state_ = State::kVerifying;
    }
    return;
  }
  // A sample runs from one completion to another, so that it counts no partial job.
  if (completed.units == 0) {
    return;
  }
  if (sample_start_) {
    sample_progress_.units += completed.units;
    sample_progress_.write_units += completed.write_units;
    const Duration elapsed = now - *sample_start_;
    if (elapsed < (is_probing() ? kProbeSampleTime : kPassiveSampleTime)) {
      return;
    }
    const auto units = static_cast<double>(sample_progress_.units);
    add_sample({units / to_seconds(elapsed), sample_progress_.write_units / units});
    last_sample_time_ = now;
  }
  sample_start_ = now;
  sample_progress_ = {};
}

CapacityEstimator::Sample CapacityEstimator::find_median(std::deque<Sample> samples) {
  std::ranges::sort(samples, {}, &Sample::rate);
  return samples[samples.size() / 2];
}

// The samples of a real device vary by more than the tolerance.
bool CapacityEstimator::is_expected_rate(double rate) const {
  const auto [lowest, highest] = std::ranges::minmax(samples_, {}, &Sample::rate);
  return rate >= (1 - kVerificationTolerance) * lowest.rate &&
         rate <= (1 + kVerificationTolerance) * highest.rate;
}

void CapacityEstimator::add_sample(Sample sample) {
  if (is_probing_writes()) {
    add_write_sample(sample);
    return;
  }
  if (state_ == State::kVerifying && !is_expected_rate(sample.rate)) {
    state_ = State::kMeasuringReads;
    samples_.clear();
  }
  samples_.push_back(sample);
  if (samples_.size() < kSampleCount) {
    return;
  }
  const Sample median = find_median(samples_);
  samples_.pop_front();
  capacity_ = median.rate;
  write_fraction_ = median.write_fraction;
  peak_capacity_ = std::max(peak_capacity_, capacity_);
  state_ =
      std::exchange(is_write_probe_pending_, false) ? State::kMeasuringWrites : State::kPassive;
}

void CapacityEstimator::add_write_sample(Sample sample) {
  // The last probe reads are still in the device when the writes start, and other readers continue.
  if (sample.write_fraction >= kMinWriteFraction) {
    const double write_seconds = 1 / sample.rate - (1 - sample.write_fraction) / capacity_;
    write_costs_.push_back(capacity_ * write_seconds / sample.write_fraction);
  }
  if (write_costs_.size() == kWriteSampleCount) {
    std::ranges::sort(write_costs_);
    const double cost = write_costs_[kWriteSampleCount / 2];
    write_cost_ = cost > 1 + kVerificationTolerance ? cost : 1;
  }
  if (write_costs_.size() == kWriteSampleCount || ++write_attempt_count_ == kMaxWriteAttemptCount) {
    state_ = State::kPassive;
  }
}

}  // namespace flowdisk
