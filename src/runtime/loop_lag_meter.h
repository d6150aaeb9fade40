// Measures how late an event loop runs a timer. Input waits as long in the sockets, whether the
// process was busy, preempted or paused.
#pragma once

#include <algorithm>

#include "base/moving_average.h"
#include "runtime/event_loop.h"

namespace flowdisk {

/// Returns true if a loop with a mean lag of `lag` explains most of a round trip's queueing
/// `delay`. A round trip between two busy loops takes about four iterations, and the lag is half of
/// one.
inline bool is_caused_by_loop(Duration delay, Duration lag) { return 2 * 8 * lag > delay; }

class LoopLagMeter {
 public:
  explicit LoopLagMeter(EventLoop& loop) : loop_(loop) { schedule_sample(loop.now()); }

  /// Returns how long the input that the loop handles at `now` may have waited.
  Duration measure_lag(Time now) {
    const Duration lag =
        std::max(now - deadline_, now < sample_time_ + kActivePeriod ? sampled_lag_ : 0ns);
    use_time_ = now;
    if (deadline_ > now + kActivePeriod) {
      timer_.start_at(deadline_ = now + kActivePeriod);
    }
    return lag;
  }
  /// Over about the latest 250 ms of use, without single pauses.
  Duration get_mean_lag() const { return mean_lag_; }
  /// Returns the end of the latest lag that is long enough to miss a window.
  Time get_stall_time() const { return stall_time_; }

 private:
  static constexpr Duration kMinStall = 90ms;
  /// The resolution while `measure_lag` is in use. With `kMinStall`, it makes the 100 ms by which a
  /// window's completions may trail.
  static constexpr Duration kActivePeriod = 10ms;
  static constexpr Duration kIdlePeriod = 500ms;
  static constexpr int kMeanSampleCount = 25;

  void take_sample() {
    sample_time_ = loop_.now();
    sampled_lag_ = sample_time_ - deadline_;
    stall_time_ = sampled_lag_ > kMinStall ? sample_time_ : stall_time_;
    update_average(mean_lag_, std::min(sampled_lag_, kActivePeriod), kMeanSampleCount);
    schedule_sample(sample_time_);
  }
  void schedule_sample(Time now) {
    deadline_ = now + (use_time_ > now - kIdlePeriod ? kActivePeriod : kIdlePeriod);
    timer_.start_at(deadline_);
  }

  EventLoop& loop_;
  Time deadline_;
  Time sample_time_;
  Duration sampled_lag_{};
  Duration mean_lag_{};
  Time stall_time_ = Time::min();
  Time use_time_ = Time::min();
  Timer timer_{loop_, [this] { take_sample(); }};
};

}  // namespace flowdisk
