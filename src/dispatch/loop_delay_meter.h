// Measures how long an event waits for the agent's loop.
#pragma once

#include "qos/control_periods.h"
#include "qos/decaying_sum.h"
#include "runtime/event_loop.h"

namespace flowdisk {

/// A request and its reply each wait about as long as a timer is late. The timer runs only while
/// the result is in use.
class LoopDelayMeter {
 public:
  explicit LoopDelayMeter(EventLoop& loop) : loop_(loop) {}

  Duration measure_delay(Time now) {
    if (!timer_.is_pending()) {
      timer_.start_at(deadline_ = now + kUpdateInterval);
    }
    return delay_;
  }

 private:
  void record_lateness() {
    const Time now = loop_.now();
    sample_count_.add(now, 1);
    lateness_seconds_.add(now, to_seconds(now - deadline_));
    delay_ = from_seconds(2 * lateness_seconds_.get_sum(now) / sample_count_.get_sum(now));
  }

  EventLoop& loop_;
  Time deadline_{};
  DecayingSum sample_count_{kHeadroomTime};
  DecayingSum lateness_seconds_{kHeadroomTime};
  Duration delay_{};
  Timer timer_{loop_, [this] { record_lateness(); }};
};

}  // namespace flowdisk
