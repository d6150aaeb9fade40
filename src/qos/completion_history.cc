#include "qos/completion_history.h"

#include <algorithm>

namespace flowdisk {

void CompletionHistory::record_completion(RequestCost cost, Time now) {
  const Time start_time = std::chrono::floor<Step>(now);
  if (buckets_.empty() || buckets_.back().start_time != start_time) {
    buckets_.push_back({start_time, total_cost_});
  }
  total_cost_ = total_cost_ + cost;
}

void CompletionHistory::erase_before(Time time) {
  while (!buckets_.empty() && buckets_.front().start_time < time) {
    buckets_.pop_front();
  }
}

RequestCost CompletionHistory::sum_before(Time time) const {
  const auto bucket = std::ranges::lower_bound(buckets_, time, {}, &Bucket::start_time);
  return bucket == buckets_.end() ? total_cost_ : bucket->earlier_cost;
}

}  // namespace flowdisk
