// Clock, timers and randomness. All code that shares an EventLoop runs on one thread.
#pragma once

#include <cstdint>

#include "base/types.h"

namespace flowdisk {

class EventLoop {
 public:
  /// Never 0.
  using TimerId = uint64_t;

  virtual ~EventLoop() = default;

  virtual Time now() const = 0;
  virtual WallTime get_wall_time() const = 0;
  /// Not for keys or secrets.
  virtual uint64_t generate_random() = 0;

  /// Runs `task` once at or after `deadline`, never inside this call. A deadline that has passed
  /// runs after the current batch of I/O events and before queued sends are flushed, which is how
  /// callers batch work.
  virtual TimerId add_timer(Time deadline, Task task) = 0;
  /// `id` must be pending.
  virtual void cancel_timer(TimerId id) = 0;

  /// Returns a uniformly distributed duration in [0, `maximum`).
  Duration generate_jitter(Duration maximum) {
    return Duration(generate_random() % static_cast<uint64_t>(maximum.count()));
  }
};

/// A restartable timer that its destructor cancels. The task may destroy the timer as its last
/// action.
class Timer {
 public:
  Timer(EventLoop& loop, Task task) : loop_(loop), task_(std::move(task)) {}
  Timer(const Timer&) = delete;
  Timer& operator=(const Timer&) = delete;
  ~Timer() { cancel(); }

  /// Replaces the pending deadline, if there is one.
  void start_at(Time deadline);
  void start_after(Duration delay) { start_at(loop_.now() + delay); }
  /// Keeps a pending deadline that is not later than `deadline`.
  void start_no_later_than(Time deadline);
  /// Runs the task after the current batch of events.
  void start_soon() { start_no_later_than(Time{}); }
  void cancel();
  bool is_pending() const { return id_ != 0; }

 private:
  EventLoop& loop_;
  Task task_;
  EventLoop::TimerId id_ = 0;
  Time deadline_;
};

}  // namespace flowdisk
