// The time scales that the parts of rate control share. See journal/rate-control-constants.md.
#pragma once

#include "base/types.h"

namespace flowdisk {

/// The longest feedback delay for which the budgets are designed.
inline constexpr Duration kAveragingTime = 20ms;
inline constexpr Duration kUpdateInterval = kAveragingTime / 4;
/// The delay that a reserved flow can make up with its own deadlines.
inline constexpr Duration kMaxLateness = 100ms;
/// A flow's headroom is a mean over this time, and stays valid for as long.
inline constexpr Duration kHeadroomTime = kMaxLateness / 2;
/// The time constant of what changes with the workload, and not with a queue.
inline constexpr Duration kTrendTime = 1s;
/// Hosts, servers and coordinators report to the manager at this interval.
inline constexpr Duration kReportInterval = kTrendTime / 4;
/// The shortest queueing delay that a budget aims at. P5 allows 0.5 ms above the idle latency, and
/// a write waits for the slower of two servers.
inline constexpr Duration kMinDelayTarget = 400us;
/// A node whose requests meet a longer queueing delay is congested, and the grants apply there. A
/// shorter one can be jitter, which less surplus does not remove.
inline constexpr Duration kCongestionDelay = kAveragingTime / 2;

}  // namespace flowdisk
