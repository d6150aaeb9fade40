#include "dispatch/overdue_detector.h"

#include <algorithm>

namespace flowdisk {
namespace {

/// Longer than a failover, whose stall makes no request overdue by itself.
constexpr Duration kOverdueWait = 3s;
/// A request of up to this size becomes overdue at once. A larger one becomes overdue gradually,
/// so that it gains over the fair share only what it needs to complete in time.
constexpr uint64_t kInitialOverdueBytes = kMiB;
constexpr Duration kRampTime = 4s;
/// The wait of a request in a larger queue counts from when it is the oldest, not from its arrival.
constexpr uint64_t kMaxShallowQueueUnits = count_units(kMiB);

}  // namespace

void OverdueDetector::add_request(SplitRequest& request) {
  if (requests_.empty()) {
    oldest_since_ = request.get_arrival_time();
  }
  requests_.push_back(request);
  total_units_ += count_units(request.get_length());
}

void OverdueDetector::remove_request(SplitRequest& request, Time now) {
  if (&request == &requests_.front()) {
    oldest_since_ = now;
  }
  requests_.erase(requests_.iterator_to(request));
  total_units_ -= count_units(request.get_length());
}

Time OverdueDetector::get_overdue_time() const {
  const bool is_shallow = total_units_ <= kMaxShallowQueueUnits;
  return (is_shallow ? requests_.front().get_arrival_time() : oldest_since_) + kOverdueWait;
}

uint64_t OverdueDetector::get_overdue_bytes(Time now) const {
  const Duration lateness = now - get_overdue_time();
  if (lateness < 0s) {
    return 0;
  }
  const uint64_t length = requests_.front().get_length();
  const double fraction = std::min(1.0, to_seconds(lateness) / to_seconds(kRampTime));
  return std::min(
      length, kInitialOverdueBytes + static_cast<uint64_t>(fraction * static_cast<double>(length)));
}

}  // namespace flowdisk
