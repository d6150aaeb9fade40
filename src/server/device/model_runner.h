// Passes a server's jobs through the device model, which is a test device.
#pragma once

#include <queue>
#include <vector>

#include "qos/fair_queue.h"
#include "qos/inflight_window.h"
#include "store/device_model.h"

namespace flowdisk {

/// The model has its own time, which continues from its last completion, so that a late timer or a
/// slow backing file does not lower the simulated capacity.
class ModelRunner {
 public:
  /// Behind a model the store has time to spare, and a large window lets it make up for a stall.
  static constexpr InflightWindow::Options kBackingStoreWindowOptions{.slack_time = 100ms,
                                                                      .max_slack_units = 1024};

  struct Completion {
    Time time;
    QueuedJob* job;
    InflightWindow::Slot slot;

    bool operator>(const Completion& other) const { return time > other.time; }
  };

  explicit ModelRunner(const DeviceModelConfig& config);

  /// `slot` is the job's slot in the store's window. `job` has been ready since `arrival_time`.
  void start_job(QueuedJob& job, InflightWindow::Slot slot, Time arrival_time);
  bool has_completed_job(Time now) const {
    return !completions_.empty() && completions_.top().time <= now;
  }
  /// Advances the model's time to the next completion. Requires `has_completed_job`.
  Completion pop_completed_job();

  Time get_time() const { return time_; }
  /// Returns when to collect completions, or nothing without a job in progress.
  std::optional<Time> get_wake_time(Time now, bool is_saturated) const;
  InflightWindow& get_window() { return window_; }
  const InflightWindow& get_window() const { return window_; }
  void set_speed(double speed) { model_.set_speed(speed); }

 private:
  DeviceModel model_;
  InflightWindow window_;
  std::priority_queue<Completion, std::vector<Completion>, std::greater<>> completions_;
  Time time_{};
};

}  // namespace flowdisk
