// The CPU time that a machine gives to the event loop of its process.
#pragma once

#include "base/random.h"
#include "base/types.h"

namespace flowdisk::sim {

/// The default costs are those of one core with TLS (docs/performance.md).
struct CpuOptions {
  /// Divides the three costs. 0 disables the model: work takes no time, and nothing is paused.
  double speed = 0;
  /// For each read from a socket and each write to one.
  Duration system_call_cost = 4us;
  /// For each `Connection::send(ByteSpan)`, at the sender and again at the receiver. A frame takes
  /// two calls, for its header and its body, and an NBD message one.
  Duration send_call_cost = 1us;
  /// For each KiB that is sent or received.
  Duration kibibyte_cost = 400ns;
  /// From an event to the start of its task, if the loop was idle.
  DurationRange wake_latency{10us, 40us};
  /// The share of the time in which the machine does not run, below 1. The pauses are a Poisson
  /// process, and each lasts `steal_pause`.
  double steal_fraction = 0;
  DurationRange steal_pause{1ms, 5ms};
};

class Cpu {
 public:
  /// `seed` determines the pauses and the wake latencies.
  void set_options(Time now, const CpuOptions& options, uint64_t seed);
  const CpuOptions& get_options() const { return options_; }
  bool is_enabled() const { return options_.speed > 0; }

  /// Adds work that follows all earlier work. Does nothing while the model is disabled.
  void charge_transfer(Time now, size_t system_call_count, size_t send_call_count,
                       size_t byte_count);
  /// Returns the time at which the next task starts, if it is ready at `now`.
  Time reserve_start_time(Time now);
  /// Returns the cumulative time of the work, with the pauses that interrupted it.
  Duration get_busy_time() const { return busy_time_; }

 private:
  /// Returns the end of `work` that may start at `start`, which must not decrease between calls.
  Time compute_end_time(Time start, Duration work);
  void generate_pause(Time earliest_start);

  CpuOptions options_;
  Random random_{0};
  Time work_end_time_;
  Duration busy_time_{};
  /// The current or next pause.
  Time pause_start_ = Time::max();
  Time pause_end_ = Time::max();
};

}  // namespace flowdisk::sim
