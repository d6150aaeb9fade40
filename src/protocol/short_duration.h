#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>

#include "base/types.h"

namespace flowdisk {

/// A duration of up to 2 s in one byte: a floating-point count of 4 us steps, with four bits each
/// for the exponent and the mantissa. The code 0 means no value.
class ShortDuration {
 public:
  ShortDuration() = default;
  explicit ShortDuration(Duration duration) {
    const auto steps = static_cast<uint32_t>(std::clamp<int64_t>(duration / kStep, 1, kMaxSteps));
    const int shift = std::max(0, static_cast<int>(std::bit_width(steps)) - 5);
    code_ = static_cast<uint8_t>((shift << 4) + (steps >> shift));
  }

  bool has_value() const { return code_ != 0; }
  Duration get_value() const {
    const int shift = std::max(0, (code_ >> 4) - 1);
    return kStep * ((code_ - (shift << 4)) << shift);
  }

 private:
  static constexpr Duration kStep = 4us;
  static constexpr int64_t kMaxSteps = 31 << 14;

  uint8_t code_ = 0;
};

}  // namespace flowdisk
