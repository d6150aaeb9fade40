// Bounds the units in progress on a device: enough to keep it busy, and so few that a due job
// finds only a short queue inside the device, where the scheduler cannot reorder it.
#pragma once

#include <array>
#include <optional>

#include "qos/control_periods.h"

namespace flowdisk {

/// The size is `capacity x latency_gain x unloaded latency`, plus slack, separately for reads and
/// writes. The unloaded latency is that of jobs that start on an empty device. Latency under load
/// would include the queue that the window itself causes, and the window would grow without bound.
class InflightWindow {
 public:
  struct Options {
    /// A write waits for the group commit in progress and then for its own.
    double latency_gain = 2;
    /// The slack is `peak capacity x slack_time`, at most `max_slack_units`. With the current
    /// capacity, a window that limits the throughput would shrink further. The slack lets a
    /// commit reach 1 MiB, and covers the wake-up delays of the event loop.
    Duration slack_time = kAveragingTime;
    double max_slack_units = count_units(kMiB);
  };
  struct Slot {
    Time start_time;
    uint32_t units = 0;
    bool is_write = false;
    bool has_priority = false;
    /// Set by `acquire`.
    bool is_latency_sample = false;
  };

  explicit InflightWindow(Options options);

  /// Priority jobs have a window of their own, so they never wait for a surplus job to complete.
  bool has_room(bool has_priority) const;
  void acquire(Slot& slot);
  void release(const Slot& slot, Time completion_time);
  /// Ends a drain that has waited too long for reads, such as that of a bad sector. Returns the
  /// time at which to call it again, while a drain lasts.
  std::optional<Time> limit_drain(Time now);
  /// `peak_capacity` converts the size of a job into its transfer time.
  void set_capacity(double capacity, double peak_capacity);

 private:
  struct Direction {
    double size_units = 0;
    bool has_sample = false;
    uint32_t units = 0;
    uint32_t priority_units = 0;
  };

  double compute_size(double latency_seconds) const;
  void resize(const Slot& slot, Duration latency);

  Options options_;
  /// Indexed by `is_write`.
  std::array<Direction, 2> directions_;
  double capacity_ = 0;
  double peak_capacity_ = 0;
  uint32_t job_count_ = 0;
  /// A window that is full after this time lets the device drain, to get a latency sample.
  Time sample_expiry_{};
  Duration drain_period_{};
  std::optional<Time> drain_start_;
  Time last_completion_time_{};
};

}  // namespace flowdisk
