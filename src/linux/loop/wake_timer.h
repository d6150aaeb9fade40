// Ends the waits of a ring at a deadline. A timeout of the wait itself would program the
// processor's timer before and after each sleep, which takes about 15 us in a virtual machine. This
// timer stays armed while the deadline is unchanged. See journal/wake-timer.md.
#pragma once

#include <optional>

#include "linux/loop/ring.h"

namespace flowdisk {

class WakeTimer {
 public:
  explicit WakeTimer(Ring& ring) : ring_(ring) {}
  WakeTimer(const WakeTimer&) = delete;
  WakeTimer& operator=(const WakeTimer&) = delete;
  ~WakeTimer();

  /// Makes the next `Ring::wait` return at `deadline` at the latest. Precedes every wait.
  void set_deadline(Time deadline, Time now);

 private:
  Ring& ring_;
  std::optional<Ring::OperationId> id_;
  Time deadline_;
  /// The kernel reads it at the submission.
  __kernel_timespec timeout_{};
};

}  // namespace flowdisk
