#include "qos/limiter.h"

#include <algorithm>
#include <utility>

namespace flowdisk {
namespace {

constexpr double kNearLimitFraction = 0.95;

}  // namespace

void Limiter::set_limits(const Limits& limits, Time now) {
  is_tight_ = limits.units != 0 && limits.reserved_units > kNearLimitFraction * limits.units;
  is_limited_ = limits.units != 0 || limits.bytes != 0;
  Budgets& dispatch = stages_[std::to_underlying(Stage::kDispatch)];
  Budgets& reply = stages_[std::to_underlying(Stage::kReply)];
  // A flow near its limit dispatches one burst per window more than it replies. Completed requests
  // then wait for their reply, which hides a rise of the servers' latency.
  const uint64_t extra_units = is_tight_ ? limits.units / (kPolicyWindow / kLimitBurst) : 0;
  dispatch.units.set_rate(limits.units + extra_units, is_tight_ && extra_units == 0, now);
  dispatch.bytes.set_rate(limits.bytes, /*is_tight=*/false, now);
  reply.units.set_rate(limits.units, is_tight_, now);
  reply.bytes.set_rate(limits.bytes, /*is_tight=*/false, now);
}

void Limiter::restart(Duration lead, Time now) {
  for (Budgets& budgets : stages_) {
    budgets.units.restart(lead, now);
    budgets.bytes.restart(lead, now);
  }
}

Limiter::Release Limiter::get_release(Stage stage, RequestCost cost, Time arrival_time, Time now) {
  Budgets& budgets = stages_[std::to_underlying(stage)];
  const Time unit_time = budgets.units.get_release_time(cost.units, arrival_time, now);
  const Time byte_time = budgets.bytes.get_release_time(cost.bytes, arrival_time, now);
  return {std::max(unit_time, byte_time), byte_time > unit_time};
}

void Limiter::charge(Stage stage, RequestCost cost, Time now) {
  Budgets& budgets = stages_[std::to_underlying(stage)];
  budgets.units.charge(cost.units, now);
  budgets.bytes.charge(cost.bytes, now);
}

void Limiter::postpone_replies(RequestCost cost, Time now) {
  Budgets& budgets = stages_[std::to_underlying(Stage::kReply)];
  budgets.units.postpone_charges(cost.units, now);
  budgets.bytes.postpone_charges(cost.bytes, now);
}

void Limiter::confirm_replies(Time end_time, Time now) {
  stages_[std::to_underlying(Stage::kReply)].units.confirm_charges(end_time, now);
}

Duration Limiter::compute_lead(Time now) const {
  const Budgets& budgets = stages_[std::to_underlying(Stage::kReply)];
  return std::max(budgets.units.compute_lead(now), budgets.bytes.compute_lead(now));
}

Duration Limiter::compute_max_lead(RequestCost cost) const {
  if (!is_limited_) {
    return Duration::zero();
  }
  const Budgets& budgets = stages_[std::to_underlying(Stage::kReply)];
  const Duration burst = kLimitBurst + (is_tight_ ? kLedgerWindow - kPolicyWindow : 0ms);
  return std::min(kLedgerWindow, burst + std::max(budgets.units.get_cost(cost.units),
                                                  budgets.bytes.get_cost(cost.bytes)));
}

}  // namespace flowdisk
