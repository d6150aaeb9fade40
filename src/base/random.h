#pragma once

#include <cstdint>

#include "base/checksum.h"
#include "base/types.h"

namespace flowdisk {

struct DurationRange {
  Duration minimum{};
  Duration maximum{};
};

/// SplitMix64. Unlike the standard distributions, its results are the same on every platform.
class Random {
 public:
  explicit Random(uint64_t seed) : state_(mix_bits(seed + 1)) {}

  uint64_t generate() { return mix_bits(state_ += 0x9e3779b97f4a7c15); }
  /// `bound` must be positive.
  uint64_t generate_below(uint64_t bound) { return generate() % bound; }
  /// Both bounds are inclusive.
  uint64_t generate_between(uint64_t minimum, uint64_t maximum) {
    return minimum + generate_below(maximum - minimum + 1);
  }
  /// Returns a value in [0, 1).
  double generate_fraction() { return static_cast<double>(generate() >> 11) * 0x1p-53; }
  bool generate_bool(double probability) {
    return probability > 0 && generate_fraction() < probability;
  }
  Duration generate_duration(DurationRange range) {
    return Duration(generate_between(range.minimum.count(), range.maximum.count()));
  }
  /// `values` must not be empty.
  template <typename Container>
  auto& choose_element(Container& values) {
    return values[generate_below(std::size(values))];
  }
  /// Chooses in proportion to each element's `weight`. The weights must have a positive sum.
  template <typename Container>
  auto& choose_weighted(Container& values) {
    double total_weight = 0;
    for (const auto& value : values) {
      total_weight += value.weight;
    }
    double remainder = generate_fraction() * total_weight;
    for (auto& value : values) {
      remainder -= value.weight;
      if (remainder < 0) {
        return value;
      }
    }
    return values.back();
  }

 private:
  uint64_t state_;
};

}  // namespace flowdisk
