#include "qos/inflight_window.h"

#include <algorithm>
#include <utility>

#include "qos/rate_budget.h"

namespace flowdisk {
namespace {

/// Drains take one part in this many of the time, so that they stay out of a p99.
constexpr int kDrainPeriodFactor = 300;
/// One sample changes the size by this factor at most, so the size follows their median, and a
/// sample that met a stall does little harm.
constexpr double kMaxSizeStep = 1.25;
/// The jobs in progress have buffers, and no earlier size limits the first sample, which may meet a
/// stall. This keeps a device of 75,000 units/s busy at a latency of 50 ms.
constexpr double kMaxSizeUnits = count_units(64 * kMiB);
/// Far below the failure timeout, after which a device without completions counts as stuck.
constexpr Duration kMaxDrainSilence = 250ms;

}  // namespace

InflightWindow::InflightWindow(Options options) : options_(options) {
  for (Direction& direction : directions_) {
    direction.size_units = options.max_slack_units;
  }
}

bool InflightWindow::has_room(bool has_priority) const {
  double occupancy = 0;
  for (const Direction& direction : directions_) {
    occupancy += (has_priority ? direction.priority_units : direction.units) / direction.size_units;
  }
  return occupancy < 1 && !drain_start_;
}

void InflightWindow::acquire(Slot& slot) {
  Direction& direction = directions_[slot.is_write];
  direction.units += slot.units;
  direction.priority_units += slot.has_priority ? slot.units : 0;
  slot.is_latency_sample = job_count_++ == 0;
  if (slot.is_latency_sample) {
    sample_expiry_ = slot.start_time + drain_period_;
  } else if (capacity_ > 0 && slot.start_time > sample_expiry_ && !has_room(false)) {
    drain_start_ = drain_start_.value_or(slot.start_time);
  }
}

void InflightWindow::release(const Slot& slot, Time completion_time) {
  Direction& direction = directions_[slot.is_write];
  direction.units -= slot.units;
  direction.priority_units -= slot.has_priority ? slot.units : 0;
  last_completion_time_ = completion_time;
  if (--job_count_ == 0 && drain_start_) {
    drain_period_ = std::min(kDrainPeriodFactor * (completion_time - *drain_start_), kPolicyWindow);
    drain_start_.reset();
  }
  if (slot.is_latency_sample && capacity_ > 0) {
    resize(slot, completion_time - slot.start_time);
  }
}

std::optional<Time> InflightWindow::limit_drain(Time now) {
  if (!drain_start_ || directions_[/*is_write=*/1].units > 0) {
    return std::nullopt;
  }
  const Time deadline = std::max(*drain_start_, last_completion_time_) + kMaxDrainSilence;
  if (now < deadline) {
    return deadline;
  }
  drain_start_.reset();
  sample_expiry_ = now + kPolicyWindow;
  return std::nullopt;
}

void InflightWindow::set_capacity(double capacity, double peak_capacity) {
  const bool is_first_estimate = capacity_ == 0 && capacity > 0;
  capacity_ = capacity;
  peak_capacity_ = peak_capacity;
  if (is_first_estimate) {
    for (Direction& direction : directions_) {
      direction.size_units = compute_size(0);
    }
  }
}

double InflightWindow::compute_size(double latency_seconds) const {
  const double slack =
      std::min(options_.max_slack_units, peak_capacity_ * to_seconds(options_.slack_time));
  return std::clamp(capacity_ * options_.latency_gain * latency_seconds + slack, 1.0,
                    kMaxSizeUnits);
}

void InflightWindow::resize(const Slot& slot, Duration latency) {
  const double unit_latency =
      std::max(0.0, to_seconds(latency) - (slot.units - 1) / peak_capacity_);
  Direction& direction = directions_[slot.is_write];
  const double size = compute_size(unit_latency);
  direction.size_units = std::exchange(direction.has_sample, true)
                             ? std::clamp(size, direction.size_units / kMaxSizeStep,
                                          direction.size_units * kMaxSizeStep)
                             : size;
}

}  // namespace flowdisk
