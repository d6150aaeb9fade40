#include "dispatch/overdue_detector.h"

#include <algorithm>

#include "qos/control_periods.h"
#include "qos/device_scheduler.h"

namespace flowdisk {
namespace {

/// All of a request is overdue after this wait. The rest of P3's 10 s is for its service.
constexpr Duration kMaxWait = 7s;
/// The wait of a request in a larger queue counts from when it is the oldest, not from its arrival.
constexpr uint64_t kMaxShallowQueueUnits = count_units(kMiB);

}  // namespace

void OverdueDetector::add_request(SplitRequest& request) {
  if (requests_.empty()) {
    oldest_since_ = request.get_arrival_time();
  }
  requests_.insert(find_wait_position(requests_, request.get_wait_start_time()), request);
  total_units_ += count_units(request.get_length());
}

void OverdueDetector::remove_request(SplitRequest& request, Time now) {
  if (&request == &requests_.front()) {
    oldest_since_ = now;
  }
  requests_.erase(requests_.iterator_to(request));
  total_units_ -= count_units(request.get_length());
}

std::optional<Time> OverdueDetector::get_check_time() const {
  return requests_.empty() ? std::nullopt : std::optional(get_start_time(requests_.front()));
}

void OverdueDetector::update_requests(Time now, Duration backlog) {
  const Duration excess_wait =
      std::max(0ns, from_seconds(to_seconds(backlog) / kCriticalFraction) - kMaxOverdueWait);
  uint64_t watched_units = 0;
  for (SplitRequest& request : requests_) {
    watched_units += count_units(request.get_length());
    // Servers take overdue fragments in order, so more would delay other disks' oldest requests.
    if (&request != &requests_.front() && watched_units > count_units(kMaxFragmentBytes)) {
      return;
    }
    const double progress =
        to_seconds(now + excess_wait - get_start_time(request)) / to_seconds(kMaxWait - kTrendTime);
    const auto length = static_cast<double>(request.get_length());
    const double bytes =
        progress >= 1 ? length
                      : progress * length - phase_ * std::min<double>(length, kMaxFragmentBytes);
    request.overdue_bytes = std::max<uint64_t>(request.overdue_bytes, std::max(0.0, bytes));
    if (!is_shallow()) {
      return;
    }
  }
}

bool OverdueDetector::is_shallow() const { return total_units_ <= kMaxShallowQueueUnits; }

Time OverdueDetector::get_start_time(const SplitRequest& request) const {
  return (is_shallow() ? request.get_overdue_start_time() : oldest_since_) + kTrendTime;
}

}  // namespace flowdisk
