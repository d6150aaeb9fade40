// Measures a device's capacity as its throughput while jobs wait for it.
#pragma once

#include <deque>
#include <optional>

#include "base/types.h"

namespace flowdisk {

/// The estimate is the median of the latest samples. When clients do not saturate the device, the
/// estimator asks for probe jobs: one short sample now and then, and a new set of samples if that
/// one disagrees with the estimate.
class CapacityEstimator {
 public:
  /// Units per second; 0 until the first probe has ended.
  double get_capacity() const { return capacity_; }
  double get_peak_capacity() const { return peak_capacity_; }

  /// Starts to replace all samples.
  void start_probe();
  /// While true, the caller fills the device's idle time with probe jobs.
  bool is_probing() const { return state_ != State::kPassive; }

  /// Call after each round of completions and starts. `is_saturated` means that a job still waits.
  void record_progress(Time now, uint64_t completed_units, bool is_saturated);

 private:
  enum class State : uint8_t { kPassive, kVerifying, kMeasuring };

  void add_sample(double rate);

  State state_ = State::kPassive;
  std::deque<double> samples_;
  double capacity_ = 0;
  double peak_capacity_ = 0;
  std::optional<Time> sample_start_;
  uint64_t sample_units_ = 0;
  std::optional<Time> last_sample_time_;
};

}  // namespace flowdisk
