// P5: a demanding flow gets its reservation over every 5-second window.
#pragma once

#include "check/record.h"

namespace flowdisk::check {

struct ReservationResult {
  /// Demanding windows, in steps of 100 ms, that overlap no exemption.
  uint64_t window_count = 0;
  uint64_t missed_count = 0;
  /// Demanding windows that overlap an exemption.
  uint64_t exempt_count = 0;
  uint64_t exempt_missed_count = 0;
  /// The lowest ratio of delivered to owed units outside exemptions, and the end of that window.
  double lowest_ratio = 1;
  double lowest_ratio_time = 0;
  /// The runs of overlapping missed windows, exempt ones included.
  std::vector<Period> missed_periods;
};

/// For each window, in steps of 100 ms: the delivered share of the owed units, rounded down, up to
/// `kWindowMet`; or `kNotDemanding`.
using WindowScores = std::vector<int16_t>;
inline constexpr int16_t kWindowMet = 10'000;
inline constexpr int16_t kNotDemanding = -1;

/// Ignores `plan.faults`. docs/scenarios.md defines what a window owes to a flow.
WindowScores score_windows(const CheckPlan& plan, const DiskRecord& disk);

/// Applies the exemptions of `plan.faults` to `scores`.
ReservationResult check_reservation(const CheckPlan& plan, const DiskInfo& disk,
                                    const WindowScores& scores);

}  // namespace flowdisk::check
