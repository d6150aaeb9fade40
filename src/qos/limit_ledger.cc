#include "qos/limit_ledger.h"

#include <cmath>

namespace flowdisk {
namespace {

/// From the report that a client has read a reply. The excess covers the client's timestamp, and
/// with the delay of that report leaves a saturating policy about as much as `kLedgerWindow` does.
constexpr Duration kChargeLifetime = kPolicyWindow + 15ms;
/// One turn in the queue is worth this time at the policy's rates, or one request.
constexpr Duration kQuantum = 10ms;
/// The replies that paused clients have not read leave the other clients this part of a window.
constexpr double kMinUsableFraction = 0.2;
/// Large requests in a row each wait a window for room, so the others would stall for longer than
/// P3 allows.
constexpr Duration kBypassDelay = 1s;
constexpr Duration kHistoryStep = 100ms;
constexpr int kMaxHistoryChargeCount = 128;
constexpr double kRoundingTolerance = 1e-11;
/// Far above the rounding error of a tag, which is about 1e-9 after a year at the limit.
constexpr double kTagResolution = 1e-6;

Duration convert_to_duration(double fraction) {
  return from_seconds(std::min(fraction, 1.0) * to_seconds(kLedgerWindow));
}

double convert_to_fraction(Duration duration) {
  return to_seconds(duration) / to_seconds(kLedgerWindow);
}

bool has_room(WindowFraction room, WindowFraction fraction) {
  return (fraction.units == 0 || fraction.units <= room.units) &&
         (fraction.bytes == 0 || fraction.bytes <= room.bytes);
}

/// Returns the largest factor of `fraction`, up to 1, that fits into `room`.
double compute_fitting_factor(WindowFraction fraction, WindowFraction room) {
  const auto divide = [](double available, double part) {
    return part == 0 ? 1 : std::clamp(available / part, 0.0, 1.0);
  };
  return std::min(divide(room.units, fraction.units), divide(room.bytes, fraction.bytes));
}

}  // namespace

void LimitLedger::apply_draw(const pb::LedgerDraw& draw, bool is_primary, Time now) {
  const auto [entry, is_new] = accounts_.try_emplace(draw.account());
  Account& account = entry->second;
  if (!is_new && draw.send_time_ns() <= account.send_time_ns) {
    return;
  }
  if (std::exchange(group_epoch_, draw.group_epoch()) != draw.group_epoch()) {
    // A grant under the earlier epoch would be unknown to a new member.
    while (!queue_.empty()) {
      dequeue_request(queue_.begin()->account);
    }
  }
  if (is_new) {
    // The other members of the group have charged the earlier replies.
    account.charged =
        subtract_saturating(decode_tokens(draw.consumed()), decode_tokens(draw.unread()));
    account.released = decode_tokens(draw.released());
  }
  account.group_epoch = draw.group_epoch();
  account.send_time_ns = draw.send_time_ns();
  account.expiry = now + kAccountLifetime;
  update_totals(account, draw, now);

  const Duration wait = draw.wait_ms() * 1ms;
  Request request{
      .id = draw.request_id(),
      .minimum = decode_tokens(draw.min_request()),
      .maximum = decode_tokens(draw.max_request()),
      .arrival_time = now - wait,
      .start_tag = std::max(virtual_time_ - convert_to_fraction(wait), account.service_tag)};
  if (account.request) {
    request.start_tag = account.request->start_tag;
    request.arrival_time = account.request->id == request.id ? account.request->arrival_time : now;
  }
  dequeue_request(draw.account());
  const bool is_answered = !covers_cost(decode_tokens(draw.granted()), account.granted) ||
                           (is_oversized(request) && request.id == account.paid_request_id);
  if (is_primary && !is_answered && !covers_cost({}, request.maximum)) {
    enqueue_request(draw.account(), request);
  }
}

void LimitLedger::update_totals(Account& account, const pb::LedgerDraw& draw, Time now) {
  held_ = held_ - account.get_held();
  stale_ = stale_ - account.stale;
  const RequestCost consumed = decode_tokens(draw.consumed());
  if (!covers_cost(account.consumed, consumed)) {
    account.consumed = consumed;
    account.consumption_time = now;
  }
  const RequestCost refund = subtract_saturating(decode_tokens(draw.released()), account.released);
  account.released = account.released + refund;
  const double refund_fraction = get_fraction(refund).get_larger();
  account.service_tag -= std::min(refund_fraction, 1.0);
  if (account.request) {
    account.request->start_tag -= std::min(refund_fraction, 1.0);
  }
  pacing_time_ = std::max(pacing_time_, now - kLedgerWindow) - convert_to_duration(refund_fraction);

  const RequestCost charge =
      subtract_saturating(consumed, account.charged + decode_tokens(draw.unread()));
  account.charged = account.charged + charge;
  append_charge(get_fraction(charge), now);
  // A reply that a guest has brought from another host consumes without a grant.
  account.granted = compute_maximum(compute_maximum(account.granted, decode_tokens(draw.granted())),
                                    account.consumed + account.released);
  account.stale =
      compute_minimum(account.stale, subtract_saturating(account.consumed, account.charged));
  held_ = held_ + account.get_held();
  stale_ = stale_ + account.stale;
}

bool LimitLedger::is_oversized(const Request& request) const {
  return get_fraction(request.minimum).get_larger() > 1 + kRoundingTolerance;
}

void LimitLedger::enqueue_request(AccountId id, Request request) {
  const double finish_tag =
      request.start_tag + (is_oversized(request) ? convert_to_fraction(kQuantum)
                                                 : get_fraction(request.minimum).get_larger());
  // Equal requests of backlogged disks tie, and rounding errors must not reorder their turns.
  request.position = {std::round(finish_tag / kTagResolution), request.arrival_time, id};
  queue_.insert(request.position);
  accounts_.at(id).request = request;
}

void LimitLedger::dequeue_request(AccountId id) {
  if (const auto request = std::exchange(accounts_.at(id).request, std::nullopt)) {
    queue_.erase(request->position);
  }
}

std::vector<LimitLedger::AccountId> LimitLedger::grant_requests(Time now) {
  expire_charges(now);
  next_grant_time_.reset();
  std::vector<AccountId> changed_ids;
  while (!queue_.empty()) {
    if (const Time start_time = std::max(pacing_time_, unknown_end_time_); start_time > now) {
      next_grant_time_ = start_time;
      break;
    }
    const AccountId id = queue_.begin()->account;
    const double allowance =
        convert_to_fraction(kQuantum + (now - std::max(pacing_time_, now - kLimitBurst)));
    if (is_oversized(*accounts_.at(id).request) ? pay_installment(id, now, changed_ids)
                                                : grant_tokens(id, allowance, now, changed_ids)) {
      bypassed_fraction_ = 0;
    } else if (!bypass_first_request(now, changed_ids)) {
      if (!charges_.empty()) {
        next_grant_time_ = charges_.front().expiry;
      }
      break;
    }
  }
  return changed_ids;
}

bool LimitLedger::bypass_first_request(Time now, std::vector<AccountId>& changed_ids) {
  const double first_fraction =
      get_fraction(accounts_.at(queue_.begin()->account).request->minimum).get_larger();
  if (first_fraction <= convert_to_fraction(kLimitBurst)) {
    return false;
  }
  for (const auto [tag, arrival_time, id] : queue_) {
    const Request& request = *accounts_.at(id).request;
    const double fraction = get_fraction(request.minimum).get_larger();
    // The first request then still has room within one window.
    if (arrival_time <= now - kBypassDelay && fraction < first_fraction &&
        bypassed_fraction_ + fraction <= 1 - first_fraction &&
        grant_tokens(id, /*allowance=*/0, now, changed_ids)) {
      bypassed_fraction_ += fraction;
      return true;
    }
  }
  return false;
}

WindowFraction LimitLedger::compute_room(WindowFraction minimum) const {
  const WindowFraction used = charged_fraction_ + get_fraction(held_ - stale_);
  const WindowFraction stale = get_fraction(stale_);
  const auto compute_part = [](double used_part, double stale_part, double minimum_part) {
    return std::max({1 - stale_part, kMinUsableFraction, minimum_part}) - used_part +
           kRoundingTolerance;
  };
  return {compute_part(used.units, stale.units, minimum.units),
          compute_part(used.bytes, stale.bytes, minimum.bytes)};
}

bool LimitLedger::grant_tokens(AccountId id, double allowance, Time now,
                               std::vector<AccountId>& changed_ids) {
  Account& account = accounts_.at(id);
  const Request& request = *account.request;
  const WindowFraction minimum = get_fraction(request.minimum);
  const WindowFraction room = compute_room(minimum);
  const double factor =
      compute_fitting_factor(get_fraction(request.maximum),
                             {std::min(room.units, allowance), std::min(room.bytes, allowance)});
  const RequestCost amount = compute_maximum(request.minimum, scale_cost(request.maximum, factor));
  if (!has_room(room, minimum)) {
    return false;
  }
  account.granted = account.granted + amount;
  held_ = held_ + amount;
  record_service(id, get_fraction(amount).get_larger(), now);
  changed_ids.push_back(id);
  return true;
}

LimitLedger::Payment& LimitLedger::select_payment(Time now) {
  if (const auto payer = payment_ ? accounts_.find(payment_->account) : accounts_.end();
      payer != accounts_.end() && payer->second.request &&
      payer->second.request->id == payment_->request_id && is_oversized(*payer->second.request)) {
    return *payment_;
  }
  Time oldest_time = Time::max();
  for (const auto& [tag, arrival_time, id] : queue_) {
    const Request& request = *accounts_.at(id).request;
    if (is_oversized(request) && arrival_time < oldest_time) {
      oldest_time = arrival_time;
      payment_ = {.account = id, .request_id = request.id, .start_time = now};
    }
  }
  return *payment_;
}

// The oversized requests pool their turns, and complete one at a time. The other disks keep theirs.
bool LimitLedger::pay_installment(AccountId id, Time now, std::vector<AccountId>& changed_ids) {
  Payment& payment = select_payment(now);
  Account& payer = accounts_.at(payment.account);
  const WindowFraction cost = get_fraction(payer.request->minimum);
  const double quantum = convert_to_fraction(kQuantum);
  const WindowFraction installment = cost * (quantum / cost.get_larger());
  if (!has_room(compute_room(installment), installment)) {
    return false;
  }
  append_charge(installment, now);
  Request request = *accounts_.at(id).request;
  record_service(id, quantum, now);
  request.start_tag += quantum;
  enqueue_request(id, request);
  payment.paid_fraction += quantum;
  // The installments may begin with a burst.
  if (std::min(payment.paid_fraction, convert_to_fraction(now - payment.start_time)) >=
      cost.get_larger()) {
    payer.paid_request_id = payment.request_id;
    changed_ids.push_back(payment.account);
    dequeue_request(payment.account);
    payment_.reset();
  }
  return true;
}

void LimitLedger::record_service(AccountId id, double fraction, Time now) {
  Account& account = accounts_.at(id);
  const Duration cost = convert_to_duration(fraction);
  // The time for which a large request has waited for room pays for it.
  pacing_time_ = std::max({pacing_time_, account.request->arrival_time - kLimitBurst,
                           now - kLimitBurst - cost}) +
                 cost;
  virtual_time_ += fraction / static_cast<double>(queue_.size());
  account.service_tag = account.request->start_tag + fraction;
  dequeue_request(id);
}

void LimitLedger::append_charge(WindowFraction fraction, Time now) {
  insert_charge(fraction, std::chrono::ceil<std::chrono::milliseconds>(now + kChargeLifetime));
}

void LimitLedger::insert_charge(WindowFraction fraction, Time expiry) {
  if (fraction.get_larger() == 0) {
    return;
  }
  auto charge = std::ranges::lower_bound(charges_, expiry, {}, &Charge::expiry);
  if (charge == charges_.end() || charge->expiry != expiry) {
    charge = charges_.insert(charge, {.expiry = expiry});
  }
  charge->fraction = charge->fraction + fraction;
  charged_fraction_ = charged_fraction_ + fraction;
}

void LimitLedger::reset_history(Time end_time) {
  unknown_end_time_ = end_time;
  has_adopted_history_ = false;
  // Those of an earlier membership would count twice.
  charges_.clear();
  charged_fraction_ = {};
}

pb::LedgerHistory LimitLedger::make_history(Time now) const {
  pb::LedgerHistory history;
  const auto add_charge = [&](WindowFraction fraction, Duration lifetime) {
    const auto lifetime_ms =
        static_cast<uint32_t>((lifetime / kHistoryStep + 1) * kHistoryStep / 1ms);
    if (history.charges().empty() || history.charges().rbegin()->lifetime_ms() != lifetime_ms) {
      history.add_charges()->set_lifetime_ms(lifetime_ms);
    }
    pb::LedgerHistory::Charge& charge = *history.mutable_charges()->rbegin();
    charge.set_units(charge.units() + fraction.units);
    charge.set_bytes(charge.bytes() + fraction.bytes);
  };
  for (const Charge& charge : charges_) {
    add_charge(charge.fraction, std::max(charge.expiry, now) - now);
  }
  add_charge(get_fraction(held_), kAccountLifetime + kChargeLifetime);
  history.set_unknown_ms(
      std::chrono::ceil<std::chrono::milliseconds>(std::max(unknown_end_time_, now) - now).count());
  return history;
}

void LimitLedger::adopt_history(const pb::LedgerHistory& history, Time now) {
  if (unknown_end_time_ <= now || history.charges_size() > kMaxHistoryChargeCount ||
      std::exchange(has_adopted_history_, true)) {
    return;
  }
  const auto clamp_part = [](double part) { return part > 0 ? std::min(part, 1.0) : 0; };
  for (const pb::LedgerHistory::Charge& charge : history.charges()) {
    insert_charge({clamp_part(charge.units()), clamp_part(charge.bytes())},
                  now + std::min<Duration>(charge.lifetime_ms() * 1ms, 2 * kChargeLifetime));
  }
  unknown_end_time_ = std::min(unknown_end_time_, now + history.unknown_ms() * 1ms);
}

void LimitLedger::expire_charges(Time now) {
  for (; !charges_.empty() && charges_.front().expiry <= now; charges_.pop_front()) {
    charged_fraction_ = charged_fraction_ + charges_.front().fraction * -1;
  }
  if (charges_.empty()) {
    charged_fraction_ = {};
  }
}

std::vector<LimitLedger::AccountId> LimitLedger::expire_accounts(Time now) {
  expire_charges(now);
  std::vector<AccountId> expired_ids;
  for (auto& [id, account] : accounts_) {
    stale_ = stale_ - account.stale;
    if (account.expiry <= now) {
      held_ = held_ - account.get_held();
      append_charge(get_fraction(account.get_held()), now);
      dequeue_request(id);
      expired_ids.push_back(id);
      continue;
    }
    if (account.consumption_time + kChargeLifetime <= now) {
      account.stale = subtract_saturating(account.consumed, account.charged);
    }
    stale_ = stale_ + account.stale;
  }
  for (const AccountId id : expired_ids) {
    accounts_.erase(id);
  }
  return expired_ids;
}

pb::LedgerReceipt LimitLedger::make_receipt(AccountId id) const {
  const Account& account = accounts_.at(id);
  pb::LedgerReceipt receipt;
  receipt.set_account(id);
  receipt.set_group_epoch(account.group_epoch);
  receipt.set_send_time_ns(account.send_time_ns);
  *receipt.mutable_granted() = encode_tokens(account.granted);
  receipt.set_paid_request_id(account.paid_request_id);
  return receipt;
}

}  // namespace flowdisk
