#include "qos/completion_history.h"

#include <algorithm>

#include "qos/rate_budget.h"

namespace flowdisk {
namespace {

using BucketDuration = std::chrono::duration<int64_t, std::centi>;

}  // namespace

void CompletionHistory::record_completion(uint64_t units, Time now) {
  const Time start_time = std::chrono::floor<BucketDuration>(now);
  if (buckets_.empty() || buckets_.back().start_time != start_time) {
    buckets_.push_back({start_time, total_units_});
  }
  total_units_ += units;
}

void CompletionHistory::erase_before(Time time) {
  while (!buckets_.empty() && buckets_.front().start_time < time) {
    buckets_.pop_front();
  }
}

std::optional<uint64_t> CompletionHistory::count_lowest_window(Time start_time,
                                                               Time end_time) const {
  std::optional<uint64_t> lowest;
  for (Time time = std::chrono::ceil<BucketDuration>(start_time); time + kPolicyWindow <= end_time;
       time += BucketDuration(1)) {
    const uint64_t units = count_units_before(time + kPolicyWindow) - count_units_before(time);
    lowest = std::min(units, lowest.value_or(units));
  }
  return lowest;
}

uint64_t CompletionHistory::count_units_before(Time time) const {
  const auto bucket = std::ranges::lower_bound(buckets_, time, {}, &Bucket::start_time);
  return bucket == buckets_.end() ? total_units_ : bucket->earlier_units;
}

}  // namespace flowdisk
