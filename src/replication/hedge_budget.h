// Decides when a host repeats a read at the other copy. See journal/hedged-reads.md.
#pragma once

#include <algorithm>
#include <cmath>
#include <cstdlib>

#include "base/types.h"

namespace flowdisk {

/// Covers the reads that no scheduler delays on purpose: the due and the light ones.
class HedgeBudget {
 public:
  /// Repetitions add at most this fraction to the units of those reads.
  static constexpr double kMaxExtraLoad = 0.05;

  /// `latency` counts from the first attempt.
  void record_read(Duration latency, uint32_t units) {
    available_units_ = std::min(kMaxBurstUnits, available_units_ + kMaxExtraLoad * units);
    // The steps up and down are in balance at the quantile.
    delay_seconds_ *= 1 + kStep * (kQuantile - (to_seconds(latency) <= delay_seconds_ ? 1 : 0));
    delay_seconds_ = std::max(delay_seconds_, kMinDelaySeconds);
  }

  /// Returns the age at which a read is late.
  Duration get_delay() const { return from_seconds(kDelayFactor * delay_seconds_); }

  bool try_charge(uint32_t units) {
    if (available_units_ < units) {
      return false;
    }
    available_units_ -= units;
    return true;
  }

 private:
  static inline const double kQuantile = getenv("HQ") ? atof(getenv("HQ")) : 0.9;
  static inline const double kDelayFactor = getenv("HF") ? atof(getenv("HF")) : 2;
  static constexpr double kStep = 0.05;
  static constexpr double kMinDelaySeconds = 0.001;
  static constexpr double kMaxBurstUnits = 64;

  double delay_seconds_ = 0.01;
  double available_units_ = 0;
};

}  // namespace flowdisk
