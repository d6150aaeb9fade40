#include "runtime/event_loop.h"

#include <utility>

namespace flowdisk {

void Timer::start_at(Time deadline) {
  cancel();
  deadline_ = deadline;
  id_ = loop_.add_timer(deadline, [this] {
    id_ = 0;
    task_();
  });
}

void Timer::start_no_later_than(Time deadline) {
  if (!is_pending() || deadline < deadline_) {
    start_at(deadline);
  }
}

void Timer::cancel() {
  if (is_pending()) {
    loop_.cancel_timer(std::exchange(id_, 0));
  }
}

}  // namespace flowdisk
