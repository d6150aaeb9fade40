// One flow's completed requests, at a finer resolution than the period of its evaluation.
#pragma once

#include <deque>

#include "base/types.h"
#include "qos/limiter.h"

namespace flowdisk {

class CompletionHistory {
 public:
  /// A tenth of the step of a client's windows.
  using Step = std::chrono::duration<int64_t, std::centi>;

  void record_completion(RequestCost cost, Time now);
  /// Later queries must not start before `time`.
  void erase_before(Time time);
  /// Returns the cumulative cost. Exact if `time` is a multiple of `Step`.
  RequestCost sum_before(Time time) const;

 private:
  struct Bucket {
    Time start_time;
    /// The cumulative cost of the earlier buckets.
    RequestCost earlier_cost;
  };

  /// Only those with a completion.
  std::deque<Bucket> buckets_;
  RequestCost total_cost_;
};

}  // namespace flowdisk
