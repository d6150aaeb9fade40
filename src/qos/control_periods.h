// The time scales that the parts of rate control share. docs/qos.md derives them.
#pragma once

#include <cstdlib>

#include "base/types.h"

namespace flowdisk {

/// Rates and latencies are means over this time.
inline constexpr Duration kAveragingTime = 20ms;
inline constexpr Duration kUpdateInterval = kAveragingTime / 4;
/// The delay that a reserved flow can make up, and the time for which its signal stays valid.
inline constexpr Duration kMaxLateness = 100ms;
/// The time constant of what changes with the workload, and not with a queue.
inline constexpr Duration kTrendTime = 1s;

inline double tune(const char* name, double value) {
  const char* text = std::getenv(name);
  return text ? std::atof(text) : value;
}

inline const Duration kHeadroomTime = from_seconds(tune("T_TAU", 0.05));

}  // namespace flowdisk
