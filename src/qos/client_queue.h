// Infers whether a client's queue is full. Only then can requests wait inside the client, where the
// agent does not see them.
#pragma once

#include <algorithm>
#include <deque>
#include <optional>
#include <ranges>

#include "base/types.h"

namespace flowdisk {

/// A client with waiting requests fills all its slots whenever it sends. It therefore has none if a
/// slot stays free for longer than the refill delay after it has sent, or with nothing in flight.
class ClientQueue {
 public:
  /// Returns true if the client has more slots than it has used so far.
  bool record_arrival(Time now) {
    ++depth_;
    arrival_time_ = now;
    if (vacancies_.empty()) {
      return true;
    }
    vacancies_.pop_front();
    for (Vacancy& vacancy : std::views::reverse(vacancies_)) {
      if (vacancy.skip_time) {
        break;
      }
      vacancy.skip_time = now;
    }
    return false;
  }
  void record_completion(Time now) {
    --depth_;
    vacancies_.push_back({now});
    completion_time_ = now;
  }
  /// Forgets the free slots beyond `slot_count`, which is at least the depth.
  void limit_slots(uint32_t slot_count) {
    while (get_slot_count() > slot_count) {
      vacancies_.pop_front();
    }
  }

  uint32_t get_depth() const { return depth_; }
  uint64_t get_slot_count() const { return depth_ + vacancies_.size(); }
  /// `Time::min()` before the first completion.
  Time get_completion_time() const { return completion_time_; }
  /// Returns the time until which the queue counts as full without another arrival.
  Time get_full_end_time(Duration refill_delay) const {
    if (!vacancies_.empty() && vacancies_.front().skip_time) {
      return *vacancies_.front().skip_time + refill_delay;
    }
    return depth_ > 0 ? Time::max() : completion_time_ + refill_delay;
  }
  /// Returns the part of the time between the two latest events, `start_time` and `end_time`, in
  /// which the client was sending and had left a slot free for half of `refill_delay`.
  Duration measure_vacant_time(Time start_time, Time end_time, Duration refill_delay) const {
    if (vacancies_.empty()) {
      return 0ns;
    }
    return std::max<Duration>(0ns,
                              std::min(end_time, arrival_time_ + refill_delay) -
                                  std::max(start_time, vacancies_.front().time + refill_delay / 2));
  }

 private:
  struct Vacancy {
    Time time;
    /// Of the first arrival that left the slot free.
    std::optional<Time> skip_time;
  };

  uint32_t depth_ = 0;
  std::deque<Vacancy> vacancies_;
  Time arrival_time_;
  Time completion_time_ = Time::min();
};

}  // namespace flowdisk
