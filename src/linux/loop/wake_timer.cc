#include "linux/loop/wake_timer.h"

namespace flowdisk {

WakeTimer::~WakeTimer() {
  if (id_) {
    ring_.cancel(*id_);
    ring_.submit();
  }
}

void WakeTimer::set_deadline(Time deadline, Time now) {
  if (id_ && deadline == deadline_) {
    return;
  }
  deadline_ = deadline;
  const Duration timeout = deadline - now;
  timeout_ = {.tv_sec = timeout / 1s, .tv_nsec = (timeout % 1s).count()};
  if (id_) {
    // If the timeout has just expired, this fails, and that completion ends the wait.
    ring_.start_unobserved([this](io_uring_sqe* submission) {
      io_uring_prep_timeout_update(submission, &timeout_, *id_, 0);
    });
    return;
  }
  id_ = ring_.start(
      [this](io_uring_sqe* submission) {
        io_uring_prep_timeout(submission, &timeout_, 0, IORING_TIMEOUT_BOOTTIME);
      },
      [this](int /*result*/, bool /*has_more*/) { id_.reset(); });
}

}  // namespace flowdisk
