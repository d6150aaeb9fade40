// Decides how much of a disk's oldest request can no longer wait for the disk's fair share (P3).
#pragma once

#include <boost/intrusive/list.hpp>

#include "dispatch/split_request.h"

namespace flowdisk {

class OverdueDetector {
 public:
  /// `request` keeps its address until `remove_request`.
  void add_request(SplitRequest& request);
  void remove_request(SplitRequest& request, Time now);

  /// Returns null without an incomplete request. The other functions require one.
  const SplitRequest* get_oldest_request() const {
    return requests_.empty() ? nullptr : &requests_.front();
  }
  /// Returns the time from which a part of the oldest request is overdue.
  Time get_overdue_time() const;
  /// Returns the length of that part, which starts at the request's first byte.
  uint64_t get_overdue_bytes(Time now) const;

 private:
  /// In arrival order.
  boost::intrusive::list<SplitRequest> requests_;
  uint64_t total_units_ = 0;
  /// When the oldest request became the oldest.
  Time oldest_since_{};
};

}  // namespace flowdisk
