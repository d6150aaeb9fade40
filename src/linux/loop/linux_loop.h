// The production event loop. It needs io_uring of Linux 6.1 or later.
#pragma once

#include <functional>
#include <memory>

#include "base/error.h"
#include "runtime/event_loop.h"

namespace flowdisk {

class Ring;

struct LoopConfig {
  /// How long the loop polls for events before it sleeps. It polls only while recent waits were
  /// shorter than this, so an idle node does not poll. 1 ms lowers the median depth-1 latency by a
  /// third or more. It is off because it triples the CPU time at low load; turn it on where a node
  /// has a core to itself. See journal/data-path-speed.md.
  Duration poll_duration = 0us;
};

/// Apart from `post` and `stop`, only the thread that created the loop may use it. Destroy
/// everything that was created on the loop first.
class LinuxLoop : public EventLoop {
 public:
  /// Runs events until `stop`. May be called again.
  virtual void run() = 0;
  /// Thread-safe. Makes the current or next `run` return after one more batch of events.
  virtual void stop() = 0;
  /// Thread-safe. Runs `task` on the loop's thread, in posting order. The caller bounds the number
  /// of pending tasks. The loop's destructor discards them.
  virtual void post(Task task) = 0;
  /// Runs `on_signal` on the loop's thread for each delivery of `signal_number`, for example
  /// SIGTERM. At most one loop of a process may handle signals.
  virtual void handle_signal(int signal_number, Task on_signal) = 0;
  /// While the thread is short of CPU time, the loop may delay events and timers to handle them in
  /// batches, by at most the result of `get_tolerance`. It never does so with an empty function,
  /// which is the default, or with a `poll_duration`. It reuses a result for 25 ms.
  virtual void set_delay_tolerance(std::function<Duration()> get_tolerance) = 0;

  // For the other modules in this directory. An iteration waits, then runs completions, receive
  // tasks, posted tasks, timers and flush tasks. A task that is added during or after its own phase
  // runs in the next iteration, which then does not wait.
  virtual Ring& get_ring() = 0;
  virtual void add_receive_task(Task task) = 0;
  virtual void add_flush_task(Task task) = 0;
  /// Returns true if the loop has been busy for `min_utilization` of the last few milliseconds, and
  /// has its core to itself. Always true for 0.
  virtual bool should_offload(double min_utilization) = 0;
  /// Returns the cumulative time in which the loop did not wait for events. That includes its wait
  /// for a core between two calls in which it had to share one. Call it on the loop's thread.
  virtual Duration get_busy_time() = 0;
};

/// Also ignores SIGPIPE and raises the soft limit of open files to the hard limit.
Result<std::unique_ptr<LinuxLoop>> create_linux_loop(const LoopConfig& config = {});

}  // namespace flowdisk
