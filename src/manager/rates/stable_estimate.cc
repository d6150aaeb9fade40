#include "manager/rates/stable_estimate.h"

#include <algorithm>
#include <utility>

namespace flowdisk {

double compute_median(std::vector<double> values) {
  const auto median = values.begin() + std::ssize(values) / 2;
  std::ranges::nth_element(values, median);
  return *median;
}

void StableEstimate::add_sample(double sample, bool is_suspect) {
  const bool was_suspect = std::exchange(is_run_suspect_, is_suspect && !value_);
  if (was_suspect != is_run_suspect_ ||
      (!run_.empty() && is_falling(run_.back()) != is_falling(sample))) {
    run_.clear();
  }
  run_.push_back(sample);
  const size_t change_count = is_falling(sample) ? kFallSampleCount : kRiseSampleCount;
  if (run_.size() >= (value_ || is_suspect ? change_count : first_count_)) {
    value_ = compute_median(std::exchange(run_, {}));
  }
}

void StableEstimate::skip_sample() {
  if (!run_.empty() && is_falling(run_.back())) {
    run_.erase(run_.begin());
  }
}

std::optional<double> StableEstimate::get_provisional_value(size_t min_count) const {
  return value_ || run_.size() < min_count ? value_ : compute_median(run_);
}

}  // namespace flowdisk
