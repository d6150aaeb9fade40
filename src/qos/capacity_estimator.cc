#include "qos/capacity_estimator.h"

#include <algorithm>
#include <utility>

namespace flowdisk {
namespace {

constexpr size_t kSampleCount = 9;
constexpr size_t kWriteSampleCount = 3;
/// A sample that raises the fraction of writes by less says too little about their cost. If the
/// other jobs of the device leave no better one, the previous cost stays.
constexpr double kMinWriteFraction = 0.5;
/// A repeated probe runs beside the clients, so it gives up sooner.
constexpr size_t kMaxWriteAttemptCount = 50;
constexpr size_t kMaxRepeatedWriteAttemptCount = 2 * kWriteSampleCount;
/// Contention only slows a probe down, so the cost is the lowest result of this many probes.
constexpr size_t kWriteProbeCount = 3;
/// The interval between write probes doubles up to this, which bounds the device's wear.
constexpr Duration kMaxWriteProbeInterval = 5min;
constexpr Duration kPassiveSampleTime = 100ms;
constexpr Duration kProbeSampleTime = 20ms;
/// One probe sample per period saturates the device for 0.4% of the time, which stays out of p99.
constexpr Duration kVerificationPeriod = 5s;
constexpr double kVerificationTolerance = 0.05;

}  // namespace

void CapacityEstimator::start_probe() {
  state_ = State::kMeasuringReads;
  samples_.clear();
  write_probe_time_ = Time::min();
  write_probe_interval_ = {};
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
    add_sample(now, {units / to_seconds(elapsed), sample_progress_.write_units / units});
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

void CapacityEstimator::add_sample(Time now, Sample sample) {
  if (is_probing_writes()) {
    add_write_sample(now, sample);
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
  if (!is_probing() || now < write_probe_time_) {
    state_ = State::kPassive;
    return;
  }
  state_ = State::kMeasuringWrites;
  sample_costs_.clear();
  remaining_attempt_count_ =
      write_probe_interval_ > 0s ? kMaxRepeatedWriteAttemptCount : kMaxWriteAttemptCount;
}

void CapacityEstimator::add_write_sample(Time now, Sample sample) {
  // The last probe reads are still in the device when the writes start, and the clients continue.
  // The time per unit is linear in the fraction of writes, and two points of that line are known.
  if (const double step = sample.write_fraction - write_fraction_; step >= kMinWriteFraction) {
    const double slope = (1 / sample.rate - 1 / capacity_) / step;
    if (const double read_seconds = 1 / capacity_ - write_fraction_ * slope; read_seconds > 0) {
      sample_costs_.push_back(1 + slope / read_seconds);
    }
  }
  if (sample_costs_.size() == kWriteSampleCount) {
    std::ranges::sort(sample_costs_);
    record_write_cost(sample_costs_[kWriteSampleCount / 2]);
  } else if (--remaining_attempt_count_ > 0) {
    return;
  }
  state_ = State::kPassive;
  write_probe_interval_ =
      std::clamp(2 * write_probe_interval_, kVerificationPeriod, kMaxWriteProbeInterval);
  const bool is_lowest_cost = !probe_costs_.empty() && probe_costs_.back() == 1;
  write_probe_time_ = is_lowest_cost ? Time::max() : now + write_probe_interval_;
}

void CapacityEstimator::record_write_cost(double cost) {
  probe_costs_.push_back(cost > 1 + kVerificationTolerance ? cost : 1);
  if (probe_costs_.size() > kWriteProbeCount) {
    probe_costs_.pop_front();
  }
  write_cost_ = std::ranges::min(probe_costs_);
}

}  // namespace flowdisk
