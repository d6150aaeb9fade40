#include "server/device/model_runner.h"

#include <algorithm>

namespace flowdisk {
namespace {

/// The model has no group commit, and its replay needs no slack for wake-up delays.
constexpr InflightWindow::Options kWindowOptions{.latency_gain = 1.25, .slack_time = 200us};
/// The model's time is at most this far behind the clock.
constexpr Duration kMaxCatchUpTime = 100ms;
/// A saturated model delivers its completions in batches, like interrupt coalescing.
constexpr Duration kCoalescingTime = 50us;

}  // namespace

ModelRunner::ModelRunner(const DeviceModelConfig& config)
    : model_(config), window_(kWindowOptions) {}

void ModelRunner::start_job(QueuedJob& job, InflightWindow::Slot slot, Time arrival_time) {
  slot.start_time = std::max({arrival_time, time_, slot.start_time - kMaxCatchUpTime});
  window_.acquire(slot);
  completions_.push({model_.add_job(slot.start_time, slot.units, slot.is_write), &job, slot});
}

ModelRunner::Completion ModelRunner::pop_completed_job() {
  const Completion completion = completions_.top();
  completions_.pop();
  time_ = completion.time;
  window_.release(completion.slot, time_);
  return completion;
}

std::optional<Time> ModelRunner::get_wake_time(Time now, bool is_saturated) const {
  if (completions_.empty()) {
    return std::nullopt;
  }
  return std::max(completions_.top().time, is_saturated ? now + kCoalescingTime : now);
}

}  // namespace flowdisk
