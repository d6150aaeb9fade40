// Decides which bytes of a disk can no longer wait for the disk's fair share (P3).
#pragma once

#include <boost/intrusive/list.hpp>

#include "dispatch/split_request.h"

namespace flowdisk {

/// Watches the disk's oldest request. If all its requests add up to at most 1 MiB, each one's wait
/// counts from its arrival, and small ones are watched together. A watched request becomes overdue
/// gradually, at the slowest pace that still completes it in time.
class OverdueDetector {
 public:
  /// `random` spreads the disks that start together.
  explicit OverdueDetector(uint64_t random)
      : phase_(0.25 + static_cast<double>(random) * 0x1p-65) {}

  /// `request` keeps its address until `remove_request`.
  void add_request(SplitRequest& request);
  void remove_request(SplitRequest& request, Time now);

  /// Returns the time before which `update_requests` has no effect, or nothing without a request.
  std::optional<Time> get_check_time() const;
  /// Raises `SplitRequest::overdue_bytes`. `backlog` is the longest `ServerLoad::urgent_backlog`
  /// among the servers that have the disk's fragments.
  void update_requests(Time now, Duration backlog);

 private:
  bool is_shallow() const;
  Time get_start_time(const SplitRequest& request) const;

  /// A fragment becomes overdue at this fraction of its part of the wait: in the middle half.
  double phase_;
  /// In the order of `SplitRequest::get_wait_start_time`.
  boost::intrusive::list<SplitRequest> requests_;
  uint64_t total_units_ = 0;
  /// When the oldest request became the oldest.
  Time oldest_since_{};
};

}  // namespace flowdisk
