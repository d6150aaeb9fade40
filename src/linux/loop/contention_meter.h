// Tells whether a thread competes for its core. Further threads then only add wake-ups and waits in
// run queues. See journal/server-speed.md.
#pragma once

#include <algorithm>

#include "base/types.h"

namespace flowdisk {

/// Cumulative times of one thread.
struct ThreadTimes {
  /// In which it did not wait for events.
  Duration busy_time{};
  Duration run_time{};
  Duration run_queue_time{};
};

class ContentionMeter {
 public:
  static constexpr Duration kSampleInterval = 20ms;

  void record_sample(const ThreadTimes& times) {
    const Duration busy_time = times.busy_time - previous_.busy_time;
    // The first also has the time that a hypervisor stole, which leaves the other cores usable. The
    // second also has the latency of wake-ups on an idle machine.
    const Duration preempted_time = std::min(busy_time - (times.run_time - previous_.run_time),
                                             times.run_queue_time - previous_.run_queue_time);
    previous_ = times;
    preempted_share_ =
        (preempted_share_ * to_seconds(kAveragedTime) + to_seconds(std::max(preempted_time, 0ns))) /
        to_seconds(kAveragedTime + busy_time);
  }

  bool is_contended() const { return preempted_share_ > kMaxPreemptedShare; }

 private:
  static constexpr Duration kAveragedTime = 200ms;
  static constexpr double kMaxPreemptedShare = 0.2;

  ThreadTimes previous_;
  double preempted_share_ = 0;
};

}  // namespace flowdisk
