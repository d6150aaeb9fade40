// Measures how late an event loop runs a timer. Input waits as long in the sockets, whether the
// process was busy, preempted or paused.
#pragma once

#include <algorithm>

#include "runtime/event_loop.h"

namespace flowdisk {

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

 private:
  /// The resolution while `measure_lag` is in use: a tenth of the delay that misses a window.
  static constexpr Duration kActivePeriod = 10ms;
  static constexpr Duration kIdlePeriod = 500ms;
  static constexpr int kMeanSampleCount = 25;

  void take_sample() {
    sample_time_ = loop_.now();
    sampled_lag_ = sample_time_ - deadline_;
    mean_lag_ += (std::min(sampled_lag_, kActivePeriod) - mean_lag_) / kMeanSampleCount;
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
  Time use_time_ = Time::min();
  Timer timer_{loop_, [this] { take_sample(); }};
};

}  // namespace flowdisk
