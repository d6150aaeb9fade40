// Exponential moving averages.
#pragma once

#include <cmath>

#include "base/types.h"

namespace flowdisk {

/// Returns the weight of a sample that covers `interval`.
inline double get_sample_weight(Duration interval, Duration time_constant) {
  return 1 - std::exp(-to_seconds(interval) / to_seconds(time_constant));
}

/// Moves `average` by the part `weight` of its distance to `sample`.
inline void update_average(double& average, double sample, double weight) {
  average += weight * (sample - average);
}

/// For samples at equal intervals. The time constant is `sample_count` of those.
inline void update_average(Duration& average, Duration sample, int64_t sample_count) {
  average += (sample - average) / sample_count;
}

}  // namespace flowdisk
