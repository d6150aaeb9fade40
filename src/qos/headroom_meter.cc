#include "qos/headroom_meter.h"

#include <utility>

namespace flowdisk {
namespace {

/// A flow whose mean depth is above this fraction of its peak is limited by its depth. Random
/// arrivals stay below it up to a mean depth of about 80.
const double kFullDepthFraction = tune("T_DEPTH", 0.75);
const double kKL = tune("T_KL", 1), kLate = tune("T_LATE", 0.04), kSlope = tune("T_SLOPE", 0.05);

}  // namespace

void HeadroomMeter::add_request(Time now) {
  integrate_depth(now);
  peak_count_.record_value(now, ++request_count_);
}

void HeadroomMeter::remove_request(Time now, double units) {
  integrate_depth(now);
  --request_count_;
  completed_count_.add(now, 1);
  completed_units_.add(now, units);
}

void HeadroomMeter::record_fragment(Time now, double units, Duration latency) {
  new_units_ += units;
  trend_units_.add(now, units);
  fragment_units_.add(now, units);
  latency_unit_seconds_.add(now, units * to_seconds(latency));
}

Headroom HeadroomMeter::compute_headroom(Time now, double rate, Duration host_delay) {
  integrate_depth(now);
  const double lost_seconds =
      to_seconds(now - std::exchange(lateness_time_, now)) - std::exchange(new_units_, 0) / rate;
  const bool is_exhausted = is_depth_exhausted(now, host_delay);
  lateness_seconds_ = std::clamp(lateness_seconds_ + (is_exhausted ? lost_seconds : -std::abs(lost_seconds)),
                                 0.0, to_seconds(kMaxLateness));
  punctual_time_ = lateness_seconds_ < kLate ? now : punctual_time_;
  if (!is_exhausted) {
    return {};
  }
  const double depth_units = std::max(request_count_, peak_count_.get_value(now)) *
                             completed_units_.get_sum(now) / completed_count_.get_sum(now);
  const double max_seconds = depth_units / rate;
  const Duration latency =
      from_seconds(latency_unit_seconds_.get_sum(now) / fragment_units_.get_sum(now));
  return {.latency = ShortDuration(latency + from_seconds(kKL * to_seconds(host_delay))),
          .max_latency = ShortDuration(from_seconds(max_seconds)),
          .target_latency = ShortDuration(
              from_seconds(max_seconds * (1 + (kLate - lateness_seconds_) / kSlope))),
 .is_chronic = now - punctual_time_ > kTrendTime && trend_units_.get_rate(now) < 0.9 * rate};
}

bool HeadroomMeter::is_depth_exhausted(Time now, Duration host_delay) const {
  const double mean_count =
      count_seconds_.get_rate(now) + completed_count_.get_rate(now) * to_seconds(host_delay);
  return completed_count_.get_sum(now) > 0 && fragment_units_.get_sum(now) > 0 &&
         limit_wait_time_ < now - kHeadroomTime &&
         mean_count >= kFullDepthFraction * std::max(request_count_, peak_count_.get_value(now));
}

void HeadroomMeter::integrate_depth(Time now) {
  count_seconds_.add_level(now, request_count_, now - std::exchange(change_time_, now));
}

}  // namespace flowdisk
