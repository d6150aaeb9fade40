// Measures a device's capacity as its throughput while jobs wait for it.
#pragma once

#include <cmath>
#include <deque>
#include <optional>
#include <vector>

#include "base/types.h"

namespace flowdisk {

/// The estimate is the median of the latest samples. When clients do not saturate the device, the
/// estimator asks for probe jobs: one short sample now and then, and a new set of samples if that
/// one disagrees with the estimate. A full probe also measures the cost of a write in reads. While
/// that exceeds 1, later probes repeat the measurement, at growing intervals.
class CapacityEstimator {
 public:
  struct Progress {
    uint64_t units = 0;
    /// The part of `units` that writes account for.
    uint64_t write_units = 0;
  };

  /// Units per second at the mix of the latest samples; 0 until the first reads are measured.
  double get_capacity() const { return capacity_; }
  double get_peak_capacity() const { return peak_capacity_; }
  double get_read_capacity() const {
    return capacity_ * std::lerp(1.0, write_cost_, write_fraction_);
  }
  double get_write_cost() const { return write_cost_; }
  double get_write_capacity() const { return get_read_capacity() / write_cost_; }

  /// Starts a full probe: it replaces all samples with reads, and then measures writes.
  void start_probe();
  /// While true, the caller fills the device's idle time with probe jobs.
  bool is_probing() const { return state_ != State::kPassive; }
  bool is_probing_writes() const { return state_ == State::kMeasuringWrites; }

  /// Call after each round of completions and starts. `is_saturated` means that a job still waits.
  void record_progress(Time now, Progress completed, bool is_saturated);

 private:
  enum class State : uint8_t { kPassive, kVerifying, kMeasuringReads, kMeasuringWrites };
  struct Sample {
    double rate;
    double write_fraction;
  };

  static Sample find_median(std::deque<Sample> samples);
  bool is_expected_rate(double rate) const;
  void add_sample(Time now, Sample sample);
  void add_write_sample(Time now, Sample sample);
  void record_write_cost(double cost);

  State state_ = State::kPassive;
  std::deque<Sample> samples_;
  /// The write costs of the current probe's samples, and the results of the latest probes.
  std::vector<double> sample_costs_;
  std::deque<double> probe_costs_;
  size_t remaining_attempt_count_ = 0;
  /// The first probe that ends after this time also measures writes.
  Time write_probe_time_ = Time::max();
  /// 0 during a full probe.
  Duration write_probe_interval_{};
  double capacity_ = 0;
  double peak_capacity_ = 0;
  double write_fraction_ = 0;
  double write_cost_ = 1;
  std::optional<Time> sample_start_;
  Progress sample_progress_;
  std::optional<Time> last_sample_time_;
};

}  // namespace flowdisk
