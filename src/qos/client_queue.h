// Infers whether a client's queue is full. Only then can requests wait inside the client, where the
// agent does not see them.
#pragma once

#include <algorithm>
#include <deque>
#include <optional>
#include <ranges>
#include <utility>

#include "base/types.h"

namespace flowdisk {

/// A client with waiting requests fills all its slots whenever it sends. It therefore has none if a
/// slot stays free for longer than the refill delay after it has sent, or with nothing in flight.
class ClientQueue {
 public:
  /// Returns true if the client has more slots than it has used so far. With `is_closed_loop`, a
  /// few requests beyond its slots are another task's, and leave no free slot behind.
  bool record_arrival(Time now, Duration refill_delay, bool is_closed_loop) {
    ++depth_;
    arrival_time_ = now;
    is_refill_ = is_rising_ ? is_refill_ : completion_time_ >= now - refill_delay;
    is_rising_ = true;
    if (vacancies_.empty()) {
      const bool is_extra = is_closed_loop && extra_count_ <= depth_ / kSlotsPerExtraRequest;
      extra_count_ = is_extra ? extra_count_ + 1 : 0;
      return !is_extra;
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
    if (std::exchange(is_rising_, false)) {
      peaks_.record_peak(is_refill_ ? depth_ - extra_count_ : 0);
    }
    --depth_;
    completion_time_ = now;
    if (extra_count_ > 0) {
      --extra_count_;
    } else {
      vacancies_.push_back({now});
    }
  }
  /// Returns the depth to which the client has refilled its queue at least three times out of four
  /// since the previous call, if there is one.
  std::optional<uint32_t> take_usual_peak() {
    const PeakVote peaks = std::exchange(peaks_, {});
    return peaks.depth > 0 && peaks.count >= kMinPeakCount && 2 * peaks.lead >= peaks.count
               ? std::optional(peaks.depth)
               : std::nullopt;
  }
  /// Forgets the free slots beyond `slot_count`.
  void limit_slots(uint32_t slot_count) {
    while (!vacancies_.empty() && get_slot_count() > slot_count) {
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
  /// which the client was sending and had left a slot free for `min_vacancy`.
  Duration measure_vacant_time(Time start_time, Time end_time, Duration refill_delay,
                               Duration min_vacancy) const {
    if (vacancies_.empty()) {
      return 0ns;
    }
    return std::max<Duration>(0ns, std::min(end_time, arrival_time_ + refill_delay) -
                                       std::max(start_time, vacancies_.front().time + min_vacancy));
  }

 private:
  struct Vacancy {
    Time time;
    /// Of the first arrival that left the slot free.
    std::optional<Time> skip_time;
  };

  /// Boyer and Moore's majority vote.
  struct PeakVote {
    uint32_t depth = 0;
    uint32_t lead = 0;
    uint32_t count = 0;

    void record_peak(uint32_t peak) {
      depth = lead == 0 ? peak : depth;
      lead = peak == depth ? lead + 1 : lead - 1;
      ++count;
    }
  };

  static constexpr uint32_t kSlotsPerExtraRequest = 4;
  /// Fewer equal peaks may be a coincidence.
  static constexpr uint32_t kMinPeakCount = 8;

  uint32_t depth_ = 0;
  /// The part of `depth_` that has no slot.
  uint32_t extra_count_ = 0;
  /// The latest event is an arrival, and the first of those has followed a completion at once.
  bool is_rising_ = false;
  bool is_refill_ = false;
  PeakVote peaks_;
  std::deque<Vacancy> vacancies_;
  Time arrival_time_;
  Time completion_time_ = Time::min();
};

}  // namespace flowdisk
