#include "host/flow_meter.h"

#include <algorithm>
#include <utility>

#include "qos/allocator.h"

namespace flowdisk::host {
namespace {

/// Demand has jumped when the pending units reach both this count and this multiple of the
/// previous period's peak.
constexpr uint64_t kMinJumpUnits = 32;
constexpr uint64_t kJumpFactor = 4;
/// A reservation that equals the limit is met within 1%.
constexpr double kOwedLimitFraction = 0.99;
/// A pause can look 10 ms longer to the client than to the detector, which decides such a miss.
constexpr double kReportedLimitFraction = 0.992;
/// A flow is saturated once it has had pending requests for this long at this part of its
/// reservation.
constexpr Duration kMinBusyTime = 10ms;
constexpr double kSaturatedFraction = 0.9;

}  // namespace

void FlowMeter::set_policy(const pb::FlowPolicy& policy, double reservation, bool is_withheld) {
  reservation_ = policy.limit() == 0
                     ? reservation
                     : std::min(reservation, kReportedLimitFraction * policy.limit());
  is_withheld_ = is_withheld;
  detector_.set_reservation(is_withheld ? kOwedLimitFraction * reservation : reservation_);
  detector_.set_bandwidth(kOwedLimitFraction * policy.bandwidth_bytes());
}

void FlowMeter::record_arrival(RequestCost cost, bool is_resent, Time now) {
  if (!std::exchange(is_reported_, true)) {
    context_.request_report(/*is_urgent=*/false);
  }
  if (pending_units_ == 0) {
    busy_start_time_ = now;
    busy_units_ = 0;
  }
  pending_units_ += cost.units;
  const uint64_t jump_units = std::max(kMinJumpUnits, kJumpFactor * previous_peak_units_);
  if (peak_units_ < jump_units && pending_units_ >= jump_units) {
    context_.request_report(/*is_urgent=*/true);
  }
  peak_units_ = std::max(peak_units_, pending_units_);
  const Duration lag = update_loop_lag(now);
  detector_.record_arrival(cost, is_resent ? kPolicyWindow : lag, now);
}

void FlowMeter::record_departure(Operation operation, RequestCost cost, bool is_success, Time now) {
  update_loop_lag(now);
  // A full queue of requests that are refused in time is no backlog.
  detector_.record_completion(
      cost,
      is_success ? context_.idle_latency.get_allowance(operation, cost.units) : kOverdueTolerance,
      now);
  pending_units_ -= cost.units;
  recent_units_ += cost.units;
  busy_units_ += cost.units;
  departure_time_ = now;
  if (!is_success) {
    return;
  }
  if (changes_data(operation)) {
    counters_.set_write_units(counters_.write_units() + cost.units);
  } else {
    counters_.set_read_units(counters_.read_units() + cost.units);
  }
  counters_.set_completed_bytes(counters_.completed_bytes() + cost.bytes);
}

std::optional<FlowMeter::Sample> FlowMeter::take_sample(Time now) {
  if (!is_reported_) {
    return std::nullopt;
  }
  const bool was_active = peak_units_ > 0;
  update_loop_lag(now);
  Sample sample{counters_, detector_.evaluate_window(now)};
  sample.miss_start_time = miss_start_time_.value_or(now);
  miss_start_time_ = sample.unmet_rate ? std::optional(sample.miss_start_time) : std::nullopt;
  unthrottled_time_ =
      counters_.throttle() == pb::FlowReport::THROTTLE_NONE ? now : unthrottled_time_;
  withheld_time_ = is_withheld_ ? now : withheld_time_;
  sample.is_limit_bound = unthrottled_time_ < now - kPolicyWindow;
  // A returning manager needs up to two seconds to raise the share.
  sample.is_withheld = withheld_time_ > now - kPolicyWindow - 2s;
  counters_.clear_throttle();
  previous_peak_units_ = std::exchange(peak_units_, pending_units_);
  is_reported_ = was_active || sample.unmet_rate;
  return is_reported_ ? std::optional(std::move(sample)) : std::nullopt;
}

Duration FlowMeter::update_loop_lag(Time now) {
  const Duration lag = reservation_ > 0 ? context_.loop_lag.measure_lag(now) : 0ns;
  detector_.set_loop_lag(lag, context_.loop_lag.get_mean_lag());
  return lag;
}

double FlowMeter::take_demand(Time start_time, Time now) {
  const double rate = std::exchange(recent_units_, 0) / to_seconds(now - start_time);
  const uint64_t busy_units = std::exchange(busy_units_, 0);
  if (pending_units_ == 0 || now - busy_start_time_ < kMinBusyTime) {
    return rate;
  }
  const Time busy_time = std::max(start_time, busy_start_time_);
  const bool is_saturated =
      departure_time_ <= busy_time ||
      busy_units >= kSaturatedFraction * reservation_ * to_seconds(now - busy_time);
  return estimate_demand(rate, is_saturated);
}

}  // namespace flowdisk::host
