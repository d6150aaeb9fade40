// P3: I/O stalls at most 10 seconds and never fails.
#pragma once

#include "check/record.h"

namespace flowdisk::check {

inline constexpr double kMaxStallSeconds = 10;

struct StallHistory {
  uint64_t error_count = 0;
  /// The errno value and the time of the first error.
  int first_error_number = 0;
  double first_error_time = 0;
  /// Requests that had no reply when the record ended.
  uint64_t unanswered_count = 0;
  /// The longest stall that starts in each second, if it is over 50 ms or the longest so far.
  /// Rounded outward to milliseconds.
  std::vector<Period> periods;
  /// The same selection of the periods in which the disk waited and completed nothing.
  std::vector<Period> completion_gaps;
};

struct StallResult {
  Period longest_stall;
  /// For each fault of the plan, the longest stall between it and the next later fault, in seconds.
  std::vector<double> stall_by_fault;
  std::vector<double> completion_gap_by_fault;
};

/// A stall is the time for which one request stays the disk's oldest waiting request. This covers
/// a disk without completions and a request that others overtake, but not a queue that drains. The
/// request's own cost at the disk's limit is deducted.
StallHistory find_stalls(const DiskRecord& disk);

/// Deducts the outages of `plan.faults` and attributes the stalls to the faults.
StallResult check_stalls(const CheckPlan& plan, const DiskInfo& disk, const StallHistory& history);

}  // namespace flowdisk::check
