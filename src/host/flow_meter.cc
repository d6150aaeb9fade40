#include "host/flow_meter.h"

#include <algorithm>
#include <utility>

namespace flowdisk::host {
namespace {

/// Demand has jumped when the pending units reach both this count and this multiple of the
/// previous period's peak.
constexpr uint64_t kMinJumpUnits = 32;
constexpr uint64_t kJumpFactor = 4;
/// A reservation that equals the limit is met within 1%.
constexpr double kOwedLimitFraction = 0.99;

}  // namespace

void FlowMeter::set_policy(const pb::FlowPolicy& policy) {
  const auto reservation = static_cast<double>(policy.reservation());
  detector_.set_reservation(policy.limit() == 0
                                ? reservation
                                : std::min(reservation, kOwedLimitFraction * policy.limit()));
}

void FlowMeter::record_arrival(RequestCost cost, Time now) {
  if (!std::exchange(is_reported_, true)) {
    detector_.evaluate_window(now);
    context_.request_report(/*is_urgent=*/false);
  }
  pending_units_ += cost.units;
  const uint64_t jump_units = std::max(kMinJumpUnits, kJumpFactor * previous_peak_units_);
  if (peak_units_ < jump_units && pending_units_ >= jump_units) {
    context_.request_report(/*is_urgent=*/true);
  }
  peak_units_ = std::max(peak_units_, pending_units_);
}

FlowMeter::Dispatch FlowMeter::record_dispatch(RequestCost cost, Time now) {
  return {now, detector_.record_dispatch(cost.units, now)};
}

void FlowMeter::record_completion(Operation operation, RequestCost cost, const Dispatch& dispatch,
                                  bool is_success, Time now) {
  if (is_success) {
    context_.idle_latency.record_latency(operation, now - dispatch.time);
  }
  if (now > dispatch.overdue_time) {
    detector_.record_overdue();
  }
  detector_.record_completion(cost.units,
                              context_.idle_latency.get_allowance(operation, cost.units), now);
}

void FlowMeter::record_departure(Operation operation, RequestCost cost, bool is_success) {
  pending_units_ -= cost.units;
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

std::optional<FlowMeter::Sample> FlowMeter::take_sample(bool was_host_stalled, Time now) {
  if (!is_reported_) {
    return std::nullopt;
  }
  const bool was_active = peak_units_ > 0;
  // The requests of a stalled host wait in the socket, where they have no timestamp.
  if (was_host_stalled && (was_active || previous_peak_units_ > 0)) {
    detector_.record_overdue();
  }
  Sample sample{counters_, detector_.evaluate_window(now)};
  counters_.clear_throttle();
  previous_peak_units_ = std::exchange(peak_units_, pending_units_);
  is_reported_ = was_active || sample.unmet_rate;
  return is_reported_ ? std::optional(std::move(sample)) : std::nullopt;
}

}  // namespace flowdisk::host
