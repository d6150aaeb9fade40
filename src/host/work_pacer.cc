#include "host/work_pacer.h"

namespace flowdisk::host {

void WorkPacer::add_task(std::deque<Task>& queue, Task task) {
  queue.push_back(std::move(task));
  if (!is_running_ && !timer_.is_pending()) {
    run_batch();
  }
}

void WorkPacer::run_batch() {
  if (loop_.now() >= next_batch_time_) {
    batch_size_ = 0;
  }
  is_running_ = true;
  const auto has_tasks = [this] { return !urgent_tasks_.empty() || !tasks_.empty(); };
  for (; has_tasks() && batch_size_ < kMaxPacedBatchSize; ++batch_size_) {
    std::deque<Task>& queue = urgent_tasks_.empty() ? tasks_ : urgent_tasks_;
    Task task = std::move(queue.front());
    queue.pop_front();
    task();
    // Counted from the end of the work, so that a slow machine gets its pause too.
    next_batch_time_ = loop_.now() + kPacedBatchInterval;
  }
  is_running_ = false;
  if (has_tasks()) {
    timer_.start_at(next_batch_time_);
  }
}

}  // namespace flowdisk::host
