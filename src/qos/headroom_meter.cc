#include "qos/headroom_meter.h"

#include <utility>

namespace flowdisk {
namespace {

/// A flow whose mean depth is above this fraction of its peak is limited by its depth. Random
/// arrivals stay below it up to a mean depth of about 80.
constexpr double kFullDepthFraction = 0.75;
/// The lateness at which the budgets settle. It absorbs jitter, and leaves most of the margin of
/// 150 ms for a pause.
constexpr double kTargetLatenessSeconds = 0.04;
/// A Unix socket's default buffer holds at least this much.
constexpr double kSocketUnits = 16;

}  // namespace

void HeadroomMeter::add_request(Time now) {
  integrate_depth(now);
  peak_count_.record_value(now, ++request_count_ + blocked_count_);
}

void HeadroomMeter::set_blocked_count(Time now, size_t blocked_count) {
  integrate_depth(now);
  blocked_count_ = static_cast<double>(blocked_count);
  peak_count_.record_value(now, request_count_ + blocked_count_);
}

void HeadroomMeter::remove_request(Time now, double units) {
  integrate_depth(now);
  --request_count_;
  completed_count_.add(now, 1);
  completed_units_.add(now, units);
}

void HeadroomMeter::record_fragment(Time now, double units, bool is_write, Duration latency,
                                    Duration host_delay) {
  host_unit_seconds_.add(now, units * to_seconds(host_delay));
  new_units_ += units;
  Duration& shortest_latency = shortest_latencies_[is_write];
  shortest_latency = std::min(shortest_latency, latency);
  shortest_unit_seconds_.add(now, units * to_seconds(shortest_latency));
  fragment_units_.add(now, units);
  latency_unit_seconds_.add(now, units * to_seconds(latency));
}

Headroom HeadroomMeter::compute_headroom(Time now, double rate, Duration loop_delay) {
  integrate_depth(now);
  const double lost_seconds =
      to_seconds(now - std::exchange(lateness_time_, now)) - std::exchange(new_units_, 0) / rate;
  const bool is_exhausted = is_depth_exhausted(now, loop_delay);
  lateness_seconds_ =
      std::clamp(lateness_seconds_ + (is_exhausted ? lost_seconds : -std::abs(lost_seconds)), 0.0,
                 to_seconds(kMaxLateness));
  const double lateness_ratio = lateness_seconds_ / kTargetLatenessSeconds;
  if (!is_exhausted) {
    return {};
  }
  const double usable_depth = std::max(1.0, get_depth(now) - blocked_seconds_.get_rate(now));
  const double max_seconds =
      usable_depth * completed_units_.get_sum(now) / completed_count_.get_sum(now) / rate;
  const double seconds = latency_unit_seconds_.get_sum(now) / fragment_units_.get_sum(now);
  return {.latency = ShortDuration(from_seconds(seconds)),
          .max_latency = ShortDuration(from_seconds(max_seconds)),
          .target_latency = ShortDuration(from_seconds(max_seconds * (2 - lateness_ratio)))};
}

bool HeadroomMeter::is_beyond_reach(Time now, Headroom headroom, bool includes_host_delay) const {
  const double unit_seconds = shortest_unit_seconds_.get_sum(now) +
                              (includes_host_delay ? host_unit_seconds_.get_sum(now) : 0);
  return headroom.max_latency.has_value() &&
         (to_seconds(headroom.max_latency.get_value()) - to_seconds(kMinDelayTarget)) *
                 fragment_units_.get_sum(now) <
             unit_seconds;
}

double HeadroomMeter::compute_slot_rate(Time now) const {
  const double depth = get_depth(now);
  const double rate =
      std::max(completed_count_.get_rate(now), completed_units_.get_rate(now) / kSocketUnits);
  return depth > 0 ? rate / depth : 0;
}

double HeadroomMeter::get_depth(Time now) const {
  return std::max(request_count_ + blocked_count_, peak_count_.get_value(now));
}

bool HeadroomMeter::is_depth_exhausted(Time now, Duration loop_delay) const {
  const double mean_count = count_seconds_.get_rate(now) + blocked_seconds_.get_rate(now) +
                            completed_count_.get_rate(now) * to_seconds(loop_delay);
  return completed_count_.get_sum(now) > 0 && fragment_units_.get_sum(now) > 0 &&
         limit_wait_time_ < now - kHeadroomTime &&
         mean_count >= kFullDepthFraction * get_depth(now);
}

void HeadroomMeter::integrate_depth(Time now) {
  const Duration elapsed = now - std::exchange(change_time_, now);
  count_seconds_.add_level(now, request_count_, elapsed);
  if (blocked_count_ > 0) {
    blocked_seconds_.add_level(now, blocked_count_, elapsed);
  }
}

}  // namespace flowdisk
