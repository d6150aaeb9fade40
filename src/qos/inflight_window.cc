#include "qos/inflight_window.h"

#include <algorithm>

namespace flowdisk {
namespace {

/// Drains take one part in this many of the time.
constexpr int kDrainPeriodFactor = 300;
constexpr Duration kMinDrainPeriod = 250ms;
constexpr Duration kMaxDrainPeriod = 5s;
constexpr Duration kInitialLatency = 200us;
constexpr uint32_t kSmoothingSampleCount = 4;

}  // namespace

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
  if (--job_count_ == 0 && drain_start_) {
    drain_period_ = std::clamp(kDrainPeriodFactor * (completion_time - *drain_start_),
                               kMinDrainPeriod, kMaxDrainPeriod);
    drain_start_.reset();
  }
  if (slot.is_latency_sample && capacity_ > 0) {
    resize(slot, completion_time - slot.start_time);
  }
}

void InflightWindow::set_capacity(double capacity, double peak_capacity) {
  const bool is_first_estimate = capacity_ == 0 && capacity > 0;
  capacity_ = capacity;
  peak_capacity_ = peak_capacity;
  if (is_first_estimate) {
    for (Direction& direction : directions_) {
      direction.size_units = compute_size(to_seconds(kInitialLatency));
    }
  }
}

double InflightWindow::compute_size(double latency_seconds) const {
  const double slack =
      std::min(options_.max_slack_units, peak_capacity_ * to_seconds(options_.slack_time));
  return std::max(1.0, capacity_ * options_.latency_gain * latency_seconds + slack);
}

void InflightWindow::resize(const Slot& slot, Duration latency) {
  const double unit_latency =
      std::max(0.0, to_seconds(latency) - (slot.units - 1) / peak_capacity_);
  Direction& direction = directions_[slot.is_write];
  // The upper bound limits the effect of a sample that met a stall.
  const double target = std::min(compute_size(unit_latency), 3 * direction.size_units);
  direction.sample_count = std::min(direction.sample_count + 1, kSmoothingSampleCount);
  direction.size_units += (target - direction.size_units) / direction.sample_count;
}

}  // namespace flowdisk
