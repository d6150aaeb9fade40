#pragma once

#include <algorithm>
#include <cmath>
#include <cstdint>
#include <map>

#include "base/types.h"

namespace flowdisk::check {

/// Mergeable counts in logarithmic buckets that are 2.2% wide.
struct LatencyHistogram {
  static constexpr double kBucketsPerOctave = 32;

  std::map<int, uint64_t> counts;

  void add_sample(Duration latency) {
    const double microseconds = std::max(1.0, to_seconds(latency) * 1e6);
    ++counts[static_cast<int>(std::ceil(std::log2(microseconds) * kBucketsPerOctave))];
  }

  void merge_histogram(const LatencyHistogram& other) {
    for (const auto& [bucket, count] : other.counts) {
      counts[bucket] += count;
    }
  }

  uint64_t get_sample_count() const {
    uint64_t total = 0;
    for (const auto& [bucket, count] : counts) {
      total += count;
    }
    return total;
  }

  /// Returns the upper bound of the bucket that holds `quantile`, in seconds; 0 without samples.
  double get_quantile(double quantile) const {
    double remaining = quantile * static_cast<double>(get_sample_count());
    for (const auto& [bucket, count] : counts) {
      remaining -= static_cast<double>(count);
      if (remaining <= 0) {
        return std::exp2(bucket / kBucketsPerOctave) / 1e6;
      }
    }
    return 0;
  }
};

}  // namespace flowdisk::check
