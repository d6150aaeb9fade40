// A thread that runs the drivers of some disks on one epoll instance.
#pragma once

#include <deque>
#include <functional>
#include <future>
#include <mutex>
#include <queue>
#include <thread>

#include "linux/file_descriptor.h"
#include "load/disk_driver.h"

namespace flowdisk::load {

class Worker {
 public:
  /// The elements of `disks` outlive the worker.
  Worker(const std::vector<const DiskPlan*>& disks, uint64_t run_id);
  ~Worker() { stop_thread(); }

  /// Calls `visit` for each driver on the worker's thread, and waits. Thread-safe.
  void visit_drivers(const std::function<void(DiskDriver&)>& visit);

  /// Stops the thread and appends the records of its disks to `records`.
  void take_records(std::vector<check::DiskRecord>& records);
  /// Returns the longest delay of a timer, on the monotonic clock. Valid after `take_records`.
  check::Period get_longest_lag() const { return longest_lag_; }

 private:
  using Timer = std::pair<Duration, size_t>;

  void run_task(Task task);
  void stop_thread();
  void run_loop();
  void run_due_timers();
  void advance_driver(size_t index);

  FileDescriptor epoll_;
  FileDescriptor task_event_;
  std::deque<DiskDriver> drivers_;
  /// A timer is stale unless its time equals its driver's element of `wake_times_`.
  std::priority_queue<Timer, std::vector<Timer>, std::greater<>> timers_;
  std::vector<Duration> wake_times_;
  check::Period longest_lag_;
  bool is_stopped_ = false;
  std::mutex task_mutex_;
  std::vector<std::packaged_task<void()>> tasks_;
  std::thread thread_;
};

}  // namespace flowdisk::load
