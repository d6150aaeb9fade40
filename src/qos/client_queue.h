// Infers whether a client's queue is full. Only then can requests wait inside the client, where the
// agent does not see them.
#pragma once

#include <deque>

#include "base/types.h"

namespace flowdisk {

/// A client with waiting requests replaces each completed one at once. A slot that stays free for
/// longer than the refill delay therefore proves that none waits.
class ClientQueue {
 public:
  /// Returns true if the client has more slots than it has used so far.
  bool record_arrival() {
    ++depth_;
    if (vacancy_times_.empty()) {
      return true;
    }
    vacancy_times_.pop_front();
    return false;
  }
  void record_completion(Time now) {
    --depth_;
    vacancy_times_.push_back(now);
  }
  /// Forgets the free slots beyond `slot_count`, which is at least the depth.
  void limit_slots(uint32_t slot_count) {
    while (depth_ + vacancy_times_.size() > slot_count) {
      vacancy_times_.pop_front();
    }
  }

  uint32_t get_depth() const { return depth_; }
  /// Returns the time until which the queue counts as full without another arrival.
  Time get_full_end_time(Duration refill_delay) const {
    if (vacancy_times_.empty()) {
      return depth_ > 0 ? Time::max() : Time::min();
    }
    return vacancy_times_.front() + refill_delay;
  }

 private:
  uint32_t depth_ = 0;
  std::deque<Time> vacancy_times_;
};

}  // namespace flowdisk
