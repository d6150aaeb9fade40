// One flow's completed units, at a finer resolution than the period of its evaluation.
#pragma once

#include <deque>
#include <optional>

#include "base/types.h"

namespace flowdisk {

class CompletionHistory {
 public:
  void record_completion(uint64_t units, Time now);
  /// Later queries must not start before `time`.
  void erase_before(Time time);
  /// Returns the fewest units in a policy window between the two times, if one fits.
  std::optional<uint64_t> count_lowest_window(Time start_time, Time end_time) const;
  /// Returns the cumulative units. Exact if `time` is a multiple of 10 ms.
  uint64_t count_units_before(Time time) const;

 private:
  struct Bucket {
    Time start_time;
    /// The cumulative units of the earlier buckets.
    uint64_t earlier_units;
  };

  /// Only those with a completion.
  std::deque<Bucket> buckets_;
  uint64_t total_units_ = 0;
};

}  // namespace flowdisk
