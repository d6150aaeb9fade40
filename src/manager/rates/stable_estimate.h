// A figure that follows lasting changes of its samples, and no brief ones.
#pragma once

#include <cstddef>
#include <optional>
#include <vector>

namespace flowdisk {

/// Takes one sample per second. Higher values are more optimistic.
class StableEstimate {
 public:
  /// One policy window. Its median ignores a pause of up to 2 s.
  static constexpr size_t kFirstSampleCount = 5;
  /// Twice the minute of traffic that must not change an admission.
  static constexpr size_t kFallSampleCount = 120;
  /// A wrong rise admits reservations that cannot be kept, so it needs more evidence.
  static constexpr size_t kRiseSampleCount = 5 * kFallSampleCount;

  /// Without `value`, the first value is the median of `first_count` samples.
  explicit StableEstimate(std::optional<double> value, size_t first_count = kFirstSampleCount)
      : value_(value), first_count_(first_count) {}
  StableEstimate() : StableEstimate(std::nullopt) {}

  /// The value becomes the median of a run of samples that all lie on one side of it. A first value
  /// from samples with `is_suspect` needs as long a run as a decrease; any other sample ends it.
  void add_sample(double sample, bool is_suspect = false);
  /// Records a second without evidence. It cancels one sample of a run that would lower the value,
  /// or set the first.
  void skip_sample();

  std::optional<double> get_value() const { return value_; }
  /// The same, or before the first value the median of the samples so far, if there are at least
  /// `min_count`.
  std::optional<double> get_provisional_value(size_t min_count = 1) const;

 private:
  bool is_falling(double sample) const { return !value_ || sample < *value_; }

  std::optional<double> value_;
  size_t first_count_;
  std::vector<double> run_;
  bool is_run_suspect_ = false;
};

/// `values` is not empty.
double compute_median(std::vector<double> values);

}  // namespace flowdisk
