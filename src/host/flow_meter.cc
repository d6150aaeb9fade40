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
/// Another disk's limiter may pause for its burst, which frees the reservation for up to three more
/// rounds of the exchange.
constexpr Duration kMinWithheldTime = kLimitBurst + 150ms;

}  // namespace

void FlowMeter::set_policy(const pb::FlowPolicy& policy, double reservation, const Claim& claim,
                           Time now) {
  // The reservation of a disk that takes turns with others is low in some part of every window.
  if (!claim_.exceeds_limit && claim_.bandwidth == 0) {
    claim_start_time_ = now;
  } else if (now - claim_start_time_ >= kMinWithheldTime) {
    detector_.record_withholding(now);
  }
  if (claim.follows_demand) {
    detector_.record_withholding(now);
  }
  if (claim.follows_demand || claim_start_time_ < now || withheld_time_ > now - kPolicyWindow) {
    detector_.extend_demand(now);
  }
  reservation_ = policy.limit() == 0
                     ? reservation
                     : std::min(reservation, kReportedLimitFraction * policy.limit());
  is_unlimited_ = policy.limit() == 0 && policy.bandwidth_bytes() == 0;
  claim_ = claim;
  detector_.set_reservation(claim.exceeds_limit ? kOwedLimitFraction * reservation : reservation_);
  detector_.set_bandwidth(kOwedLimitFraction *
                          std::max<double>(policy.bandwidth_bytes(), claim.bandwidth));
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
  pending_bytes_ += cost.bytes;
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
  pending_bytes_ -= cost.bytes;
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

std::optional<FlowMeter::Sample> FlowMeter::take_sample(Time space_wait_start, Time now) {
  if (!is_reported_ && !detector_.has_recent_demand()) {
    return std::nullopt;
  }
  const bool was_active = peak_units_ > 0 || space_wait_start <= now;
  update_loop_lag(now);
  Sample sample{counters_, detector_.evaluate_window(now)};
  if (space_wait_start > now) {
    space_wait_totals_.clear();
  } else if (const std::optional<double> rate = evaluate_space_wait(now)) {
    sample.unmet_rate = rate;
  }
  sample.miss_start_time = miss_start_time_.value_or(now);
  miss_start_time_ = sample.unmet_rate ? std::optional(sample.miss_start_time) : std::nullopt;
  unthrottled_time_ =
      counters_.throttle() == pb::FlowReport::THROTTLE_NONE ? now : unthrottled_time_;
  if ((claim_.exceeds_limit && counters_.throttle() == pb::FlowReport::THROTTLE_LIMIT) ||
      (claim_.bandwidth > 0 && counters_.throttle() == pb::FlowReport::THROTTLE_BANDWIDTH)) {
    withheld_time_ = now;
    unmanaged_time_ = claim_.has_manager ? unmanaged_time_ : now;
  }
  sample.report.set_pending_units(pending_units_);
  sample.report.set_pending_bytes(pending_bytes_);
  sample.is_unlimited = is_unlimited_;
  sample.is_limit_bound = unthrottled_time_ < now - kPolicyWindow;
  // A returning manager needs up to two seconds to raise the share.
  sample.is_withheld = withheld_time_ > now - kPolicyWindow - 2s;
  sample.lacks_manager = unmanaged_time_ > now - kPolicyWindow - 2s;
  counters_.clear_throttle();
  previous_peak_units_ = std::exchange(peak_units_, pending_units_);
  is_reported_ = was_active || sample.unmet_rate;
  // The end of a burst becomes a miss when the surplus of its start has left the window.
  if (detector_.has_recent_demand()) {
    context_.request_report(/*is_urgent=*/false);
  }
  return is_reported_ ? std::optional(std::move(sample)) : std::nullopt;
}

std::optional<double> FlowMeter::evaluate_space_wait(Time now) {
  const uint64_t total_units = counters_.read_units() + counters_.write_units();
  space_wait_totals_.emplace_back(now, total_units);
  while (space_wait_totals_.size() > 2 && space_wait_totals_[1].first <= now - kPolicyWindow) {
    space_wait_totals_.pop_front();
  }
  const auto [start_time, start_units] = space_wait_totals_.front();
  if (now - start_time < kOverdueTolerance) {
    return std::nullopt;
  }
  const double rate = (total_units - start_units) / to_seconds(now - start_time);
  return rate < reservation_ ? std::optional(rate) : std::nullopt;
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
