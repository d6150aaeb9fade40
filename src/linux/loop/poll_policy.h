// Decides whether an event loop polls before it sleeps. See journal/polling.md.
#pragma once

#include <algorithm>

#include "base/types.h"

namespace flowdisk {

/// Polling saves the time of a wake-up. It pays while events are frequent, each causes little work
/// and the loop mostly waits, and only on a core that no other thread needs.
class PollPolicy {
 public:
  explicit PollPolicy(Duration max_duration) : max_duration_(max_duration) {}

  /// Returns how long a wait that starts at `now` may poll.
  Duration get_poll_duration(Time now) const {
    return mean_wait_ < max_duration_ && mean_work_ < std::min(kMaxMeanWork, mean_wait_) &&
                   now >= resume_time_
               ? max_duration_
               : Duration{};
  }

  /// Call it for each wait, whether it polled or not.
  void record_wait(Time start_time, Time end_time) {
    // The samples are bounded, so that one long batch or pause does not end the polling for long.
    mean_work_ +=
        (std::min(start_time - wait_end_time_, 4 * kMaxMeanWork) - mean_work_) / kWorkSampleCount;
    mean_wait_ += (std::min(end_time - start_time, kWaitSampleCount * max_duration_) - mean_wait_) /
                  kWaitSampleCount;
    wait_end_time_ = end_time;
  }

  /// Call it with each two consecutive clock readings of a poll. A gap means that the thread lost
  /// its core to another thread, to the hypervisor or to a CPU quota.
  void record_poll_step(Time previous_time, Time time) {
    if (const Duration gap = time - previous_time; gap > kMaxGap) {
      resume_time_ = time + std::min(kPauseFactor * gap, kMaxPause);
    }
  }

 private:
  static constexpr int kWorkSampleCount = 16;
  /// Far more than the events of one round of heartbeats and probes.
  static constexpr int kWaitSampleCount = 256;
  /// A wake-up adds little to a longer batch, and polling would make the batches smaller.
  static constexpr Duration kMaxMeanWork = 100us;
  /// Longer than an interrupt, and shorter than a time slice.
  static constexpr Duration kMaxGap = 500us;
  /// Polling then competes for a core in under 1% of the time.
  static constexpr int kPauseFactor = 200;
  static constexpr Duration kMaxPause = 30s;

  const Duration max_duration_;
  Duration mean_wait_ = 2 * max_duration_;
  /// The time from one wait to the next.
  Duration mean_work_{};
  Time wait_end_time_;
  Time resume_time_;
};

}  // namespace flowdisk
