#include "qos/headroom_meter.h"

#include <utility>

namespace flowdisk {
namespace {

/// A flow whose mean depth is above this fraction of its peak is limited by its depth. Random
/// arrivals stay below it up to a mean depth of about 80.
const double kFullDepthFraction = tune("T_DEPTH", 0.75);
/// The lateness at which the budgets settle. It absorbs jitter, and leaves most of the margin of
/// 150 ms for a pause.
const Duration kTargetLateness = from_seconds(tune("T_LATE", 0.025));

}  // namespace

void HeadroomMeter::add_request(Time now, double units) {
  integrate_depth(now);
  peak_count_.record_value(now, ++request_count_);
  request_units_ += units;
}

void HeadroomMeter::remove_request(Time now, double units) {
  integrate_depth(now);
  --request_count_;
  request_units_ -= units;
}

void HeadroomMeter::record_fragment(Time now, double units, Duration latency) {
  completed_units_.add(now, units);
  latency_unit_seconds_.add(now, units * to_seconds(latency));
}

Headroom HeadroomMeter::compute_headroom(Time now, double rate, Duration lateness,
                                         Duration host_delay) {
  integrate_depth(now);
  const double completed_units = completed_units_.get_sum(now);
  const double mean_units = unit_seconds_.get_rate(now);
  if (completed_units == 0 || mean_units == 0 || limit_wait_time_ > now - kAveragingTime) {
    return {};
  }
  const double depth_units = mean_units + completed_units_.get_rate(now) * to_seconds(host_delay);
  const double mean_count = count_seconds_.get_rate(now) * depth_units / mean_units;
  if (mean_count < kFullDepthFraction * std::max(request_count_, peak_count_.get_value(now))) {
    return {};
  }
  const double max_seconds = depth_units / rate;
  const double excess_lateness = to_seconds(lateness - kTargetLateness) / to_seconds(kMaxLateness);
  const Duration latency = from_seconds(latency_unit_seconds_.get_sum(now) / completed_units);
  return {.latency = ShortDuration(latency + host_delay),
          .max_latency = ShortDuration(from_seconds(max_seconds)),
          .target_latency = ShortDuration(from_seconds(max_seconds * (1 - excess_lateness)))};
}

void HeadroomMeter::integrate_depth(Time now) {
  // An older depth has decayed already.
  const double seconds = to_seconds(now - std::exchange(change_time_, now));
  const double weighted_seconds = seconds / (1 + seconds / to_seconds(kAveragingTime) / 2);
  const double counted_seconds = std::min(weighted_seconds, to_seconds(kAveragingTime));
  count_seconds_.add(now, request_count_ * counted_seconds);
  unit_seconds_.add(now, request_units_ * counted_seconds);
}

}  // namespace flowdisk
