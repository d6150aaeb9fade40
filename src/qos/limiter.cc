#include "qos/limiter.h"

#include <algorithm>
#include <utility>

namespace flowdisk {
namespace {

constexpr double kNearLimitFraction = 0.95;

bool is_near_limit(uint64_t reservation, uint64_t limit) {
  return limit != 0 && reservation > kNearLimitFraction * limit;
}

// A flow near its limit dispatches one burst per window more than it replies. Completed requests
// then wait for their reply, which hides a rise of the servers' latency.
void set_rates(RateBudget& dispatch, RateBudget& reply, uint64_t rate, bool is_tight, Time now) {
  const uint64_t extra_rate = is_tight ? rate / (kPolicyWindow / kLimitBurst) : 0;
  dispatch.set_rate(rate + extra_rate, is_tight && extra_rate == 0, now);
  reply.set_rate(rate, is_tight, now);
}

}  // namespace

void Limiter::set_limits(const Limits& limits, Time now) {
  const bool are_units_tight = is_near_limit(limits.reserved_units, limits.units);
  // The request sizes decide whether the reservation reaches the bandwidth cap.
  const bool are_bytes_tight = is_near_limit(limits.reserved_units * kUnitBytes, limits.bytes);
  is_tight_ = are_units_tight || are_bytes_tight;
  is_limited_ = limits.units != 0 || limits.bytes != 0;
  Budgets& dispatch = stages_[std::to_underlying(Stage::kDispatch)];
  Budgets& reply = stages_[std::to_underlying(Stage::kReply)];
  set_rates(dispatch.units, reply.units, limits.units, are_units_tight, now);
  set_rates(dispatch.bytes, reply.bytes, limits.bytes, are_bytes_tight, now);
}

void Limiter::restart(Duration lead, Time now) {
  for (Budgets& budgets : stages_) {
    budgets.units.restart(lead, now);
    budgets.bytes.restart(lead, now);
  }
}

void Limiter::drop_credit(Time now) {
  for (Budgets& budgets : stages_) {
    budgets.units.drop_credit(now);
    budgets.bytes.drop_credit(now);
  }
}

Limiter::Release Limiter::get_release(Stage stage, RequestCost cost, Time arrival_time, Time now,
                                      RequestCost unread_cost) {
  Budgets& budgets = stages_[std::to_underlying(stage)];
  const Time unit_time =
      budgets.units.get_release_time(cost.units, unread_cost.units, arrival_time, now);
  const Time byte_time =
      budgets.bytes.get_release_time(cost.bytes, unread_cost.bytes, arrival_time, now);
  return {std::max(unit_time, byte_time), byte_time > unit_time};
}

void Limiter::charge(Stage stage, RequestCost cost, Time now) {
  Budgets& budgets = stages_[std::to_underlying(stage)];
  budgets.units.charge(cost.units, now);
  budgets.bytes.charge(cost.bytes, now);
}

void Limiter::postpone_replies(RequestCost cost, Time reply_time, Time now) {
  Budgets& budgets = stages_[std::to_underlying(Stage::kReply)];
  budgets.units.postpone_charge(cost.units, reply_time, now);
  budgets.bytes.postpone_charge(cost.bytes, reply_time, now);
}

void Limiter::confirm_replies(Time end_time, Time now) {
  Budgets& budgets = stages_[std::to_underlying(Stage::kReply)];
  budgets.units.confirm_charges(end_time, now);
  budgets.bytes.confirm_charges(end_time, now);
}

double Limiter::get_fraction(RequestCost cost) const {
  const Budgets& budgets = stages_[std::to_underlying(Stage::kReply)];
  return std::max(budgets.units.get_fraction(cost.units), budgets.bytes.get_fraction(cost.bytes));
}

Duration Limiter::compute_lead(Time now) const {
  const Budgets& budgets = stages_[std::to_underlying(Stage::kReply)];
  // Every charge has left the ledger after one window.
  return std::min<Duration>(
      kLedgerWindow, std::max(budgets.units.compute_lead(now), budgets.bytes.compute_lead(now)));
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
