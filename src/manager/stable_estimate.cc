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
  if (settling_count_ > 0) {
    run_.push_back(sample);
    value_ = run_.size() >= kFirstSampleCount ? compute_median(run_) : value_;
    if (run_.size() >= settling_count_) {
      settling_count_ = 0;
      run_.clear();
    }
    return;
  }
  if (!run_.empty() && is_falling(run_.back()) != is_falling(sample)) {
    run_.clear();
  }
  run_.push_back(sample);
  if (run_.size() >= (is_falling(sample) ? kFallSampleCount : kRiseSampleCount)) {
    value_ = compute_median(std::exchange(run_, {}));
  }
}

void StableEstimate::skip_sample() {
  if (!run_.empty() && is_falling(run_.back())) {
    run_.erase(run_.begin());
  }
}

std::optional<double> StableEstimate::get_provisional_value() const {
  return value_ || run_.empty() ? value_ : compute_median(run_);
}

}  // namespace flowdisk
