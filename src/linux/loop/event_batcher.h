// Decides how long an event loop that is short of CPU time lets events accumulate. A wake-up, with
// its interrupt and its cold caches, costs as much as a small request. See
// journal/event-batching.md.
#pragma once

#include "base/types.h"

namespace flowdisk {

/// Cumulative counters of the loop's thread and of its machine.
struct CpuCounters {
  Duration run_time{};
  Duration run_queue_time{};
  /// Clock ticks of the processors that the thread may use.
  int64_t used_ticks = 0;
  int64_t idle_ticks = 0;
  int64_t stolen_ticks = 0;
};

class EventBatcher {
 public:
  static constexpr Duration kMaxInterval = 2ms;

  /// Counts the events of one iteration.
  void record_events(Time now, uint32_t event_count);
  /// Returns true if `record_counters` is due, and the events suffice for a batch.
  bool needs_counters(Time now) const;
  void record_counters(Time now, const CpuCounters& counters);
  /// Returns the minimum time from one wake-up to the next, at most `tolerance`. 0 if the thread
  /// has enough CPU time, or if that interval would collect too few events to save any.
  Duration compute_interval(Duration tolerance) const;

 private:
  Time event_time_;
  /// Per second.
  double event_rate_ = 0;
  Time counter_time_;
  CpuCounters counters_;
  /// The seconds of waiting for a processor per second of running.
  double shortage_ = 0;
};

}  // namespace flowdisk
