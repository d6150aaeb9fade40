#include "manager/stable_estimate.h"

#include <algorithm>
#include <utility>

namespace flowdisk {

double compute_median(std::vector<double> values) {
  const auto median = values.begin() + std::ssize(values) / 2;
  std::ranges::nth_element(values, median);
  return *median;
}

void StableEstimate::add_sample(double sample) {
  if (!run_.empty() && is_below(run_.back()) != is_below(sample)) {
    run_.clear();
  }
  run_.push_back(sample);
  const size_t change_count = is_below(sample) ? kFallSampleCount : kRiseSampleCount;
  if (run_.size() >= (value_ ? change_count : kFirstSampleCount)) {
    value_ = compute_median(std::exchange(run_, {}));
  }
}

void StableEstimate::skip_sample() {
  if (!run_.empty() && is_below(run_.back())) {
    run_.erase(run_.begin());
  }
}

std::optional<double> StableEstimate::get_provisional_value() const {
  return value_ || run_.empty() ? value_ : compute_median(run_);
}

}  // namespace flowdisk
