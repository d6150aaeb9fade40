// Spreads work that a single event causes for many disks, such as a bulk attachment, over time. The
// requests of the other disks then never wait for more than one batch. See journal/bulk-work.md.
#pragma once

#include <deque>

#include "runtime/event_loop.h"

namespace flowdisk::host {

/// The costliest task creates two sockets, in about 0.1 ms.
inline constexpr int kMaxPacedBatchSize = 8;
inline constexpr Duration kPacedBatchInterval = 2ms;

class WorkPacer {
 public:
  explicit WorkPacer(EventLoop& loop) : loop_(loop), timer_(loop, [this] { run_batch(); }) {}

  /// Runs `task` after all earlier ones: inside this call if they are done and the batch has room.
  void run_task(Task task) { add_task(tasks_, std::move(task)); }
  /// Like `run_task`, but waits only for earlier urgent tasks.
  void run_urgent_task(Task task) { add_task(urgent_tasks_, std::move(task)); }

 private:
  void add_task(std::deque<Task>& queue, Task task);
  void run_batch();

  EventLoop& loop_;
  std::deque<Task> urgent_tasks_;
  std::deque<Task> tasks_;
  int batch_size_ = 0;
  Time next_batch_time_;
  bool is_running_ = false;
  Timer timer_;
};

}  // namespace flowdisk::host
