#include "host/ledger_account.h"

#include <cmath>

#include "placement/ledger_group.h"

namespace flowdisk::host {
namespace {

/// The ledger holds a token until it learns of its use, so this delay adds to the window.
constexpr Duration kReportDelay = 10ms;
constexpr Duration kRetryInterval = 25ms;
/// Renews the lease. It is also how long unused tokens are kept.
constexpr Duration kRenewalInterval = 100ms;
/// The balance covers twice the requests of this time.
constexpr Duration kPrefetchTime = 20ms;

/// An account that waits for a working ledger gets a receipt within this time.
constexpr Duration kReceiptTimeout = 2 * kRenewalInterval;

constexpr double kBurstFraction = 1.0 * kLimitBurst / kPolicyWindow;

}  // namespace

LedgerAccount::LedgerAccount(EventLoop& loop, LedgerLink& link, SharedLimits limits,
                             Callback<RequestCost()> get_unread_cost, Timer& retry_timer)
    : loop_(loop),
      link_(link),
      limits_(std::move(limits)),
      get_unread_cost_(std::move(get_unread_cost)),
      retry_timer_(retry_timer),
      recent_units_(kPrefetchTime),
      recent_bytes_(kPrefetchTime) {}

// Only replies need tokens. This bounds the completed requests, which a migration has to drain.
bool LedgerAccount::admit_dispatch(RequestCost cost, size_t completed_count) {
  const Time now = loop_.now();
  const double fraction = get_fraction(cost).get_larger();
  is_dispatch_refused_ = static_cast<double>(completed_count) * fraction > kBurstFraction;
  if (is_dispatch_refused_) {
    return false;
  }
  if (dispatch_pacing_time_ > now) {
    retry_timer_.start_no_later_than(dispatch_pacing_time_);
    record_throttle(dispatch_pacing_time_);
    return false;
  }
  dispatch_pacing_time_ =
      std::max(dispatch_pacing_time_, now - kLimitBurst) +
      from_seconds(std::min(fraction, kBurstFraction) * to_seconds(kPolicyWindow));
  recent_units_.add(now, static_cast<double>(cost.units));
  recent_bytes_.add(now, static_cast<double>(cost.bytes));
  activity_time_ = now;
  renew_state();
  request_prefetch();
  return true;
}

bool LedgerAccount::admit_reply(RequestCost cost) {
  renew_state();
  const bool is_waiting =
      waiting_cost_ && covers_cost(*waiting_cost_, cost) && covers_cost(cost, *waiting_cost_);
  if (covers_cost(get_balance(state_.usable), cost)) {
    state_.consumed = state_.consumed + cost;
  } else if (!is_waiting || state_.paid_request_id != request_id_) {
    if (!is_waiting) {
      waiting_cost_ = cost;
      ++request_id_;
      wait_start_time_ = loop_.now();
      schedule_draw(covers_cost(get_balance(state_.granted), cost) ? kRetryInterval : 0ms);
    }
    return false;
  }
  waiting_cost_.reset();
  activity_time_ = loop_.now();
  schedule_draw(kReportDelay);
  if (std::exchange(is_dispatch_refused_, false)) {
    retry_timer_.start_soon();
  }
  return true;
}

void LedgerAccount::cancel_request() {
  if (std::exchange(waiting_cost_, std::nullopt)) {
    schedule_draw(kReportDelay);
  }
}

void LedgerAccount::record_inherited_reply(RequestCost cost) {
  renew_state();
  state_.consumed = state_.consumed + cost;
  schedule_draw(0ms);
}

Time LedgerAccount::get_throttle_start_time() const {
  const Time now = loop_.now();
  return throttle_end_time_ + kReceiptTimeout > now &&
                 get_outage_start_time() > now - kReceiptTimeout
             ? throttle_start_time_
             : Time::max();
}

Time LedgerAccount::get_outage_start_time() const {
  return waiting_cost_ ? confirmation_time_ + kReceiptTimeout : Time::max();
}

void LedgerAccount::record_throttle(Time end_time) {
  if (get_throttle_start_time() == Time::max()) {
    throttle_start_time_ = loop_.now();
  }
  throttle_end_time_ = std::max(throttle_end_time_, end_time);
}

void LedgerAccount::renew_state() {
  if (loop_.now() < state_.expiry) {
    return;
  }
  link_.close_account(state_.id);
  const RequestCost unread_cost = get_unread_cost_();
  state_ = {.id = link_.open_account(&receiver_),
            .expiry = loop_.now() + kAccountLease,
            .consumed = unread_cost};
}

RequestCost LedgerAccount::compute_prefetch() const {
  const Time now = loop_.now();
  const RequestCost cost{static_cast<uint64_t>(std::llround(2 * recent_units_.get_sum(now))),
                         static_cast<uint64_t>(std::llround(2 * recent_bytes_.get_sum(now)))};
  return scale_cost(cost,
                    kBurstFraction / std::max(get_fraction(cost).get_larger(), kBurstFraction));
}

void LedgerAccount::request_prefetch() {
  if (!state_.is_requesting &&
      !covers_cost(get_balance(state_.granted), scale_cost(compute_prefetch(), 0.5))) {
    schedule_draw(0ms);
  }
}

void LedgerAccount::schedule_draw(Duration max_delay) {
  draw_timer_.start_no_later_than(loop_.now() + max_delay);
}

bool LedgerAccount::update_members() {
  const pb::ClusterMap* map = link_.get_pool().get_map();
  if (map == nullptr) {
    return false;
  }
  const pb::Group& group =
      map->groups(static_cast<int>(select_ledger_group(*map, limits_.ledger_token)));
  if (group.epoch() != state_.group_epoch) {
    state_.group_epoch = group.epoch();
    state_.members.clear();
    state_.history.reset();
    for (const pb::Member& member : group.members()) {
      state_.members.try_emplace(member.server());
      state_.primary = select_ledger_primary(group).server();
    }
    // The next primary may not know the others.
    state_.granted = state_.usable;
  }
  return !state_.members.empty();
}

void LedgerAccount::send_draw() {
  renew_state();
  if (!update_members()) {
    return schedule_draw(kRenewalInterval);
  }
  const Time now = loop_.now();
  const bool is_idle = activity_time_ <= now - kRenewalInterval;
  const bool is_blocked =
      waiting_cost_ && !covers_cost(get_balance(state_.granted), *waiting_cost_);
  // The tokens of blocked accounts could keep the window from ever having room for a large request.
  if (is_blocked || (is_idle && !waiting_cost_)) {
    state_.released = state_.released + get_balance(state_.granted);
  }
  const RequestCost balance = get_balance(state_.granted);
  const RequestCost min_request = is_blocked ? *waiting_cost_ : RequestCost{};
  const RequestCost prefetch = is_idle ? RequestCost{} : compute_prefetch();
  const RequestCost max_request = is_blocked || !covers_cost(balance, scale_cost(prefetch, 0.5))
                                      ? min_request + subtract_saturating(prefetch, balance)
                                      : RequestCost{};
  const RequestCost unread_cost = get_unread_cost_();
  if (!std::exchange(state_.is_requesting, !covers_cost({}, max_request))) {
    state_.request_time = std::max(now, state_.draw_time + 1ns);
  }

  pb::LedgerDraw draw;
  draw.set_ledger_token(limits_.ledger_token);
  draw.set_account(state_.id);
  draw.set_group_epoch(state_.group_epoch);
  state_.draw_time = std::max(now, state_.draw_time + 1ns);
  draw.set_send_time_ns(state_.draw_time.time_since_epoch() / 1ns);
  *draw.mutable_rates() = encode_tokens(limits_.rates);
  draw.set_revision(limits_.revision);
  *draw.mutable_signed_rates() = limits_.signed_rates;
  *draw.mutable_granted() =
      encode_tokens(compute_maximum(state_.granted, state_.consumed + state_.released));
  *draw.mutable_consumed() = encode_tokens(state_.consumed);
  *draw.mutable_released() = encode_tokens(state_.released);
  *draw.mutable_unread() = encode_tokens(unread_cost);
  *draw.mutable_min_request() = encode_tokens(min_request);
  *draw.mutable_max_request() = encode_tokens(max_request);
  draw.set_request_id(request_id_);
  draw.set_wait_ms(is_blocked ? (now - wait_start_time_) / 1ms : 0);
  if (auto history = std::exchange(state_.history, std::nullopt)) {
    *draw.mutable_history() = std::move(*history);
  }
  const bool is_unconfirmed = state_.expiry - kAccountLease < now - 2 * kRenewalInterval;
  for (const auto& [server, confirmation] : state_.members) {
    link_.send_draw(server, draw);
    if (is_unconfirmed) {
      // Only a probe detects the silent failure of a route that has no request.
      link_.get_pool().probe_server(server, kRenewalInterval);
    }
  }
  if (unread_cost.units > 0) {
    schedule_draw(is_idle ? kRenewalInterval : kReportDelay);
  } else if (waiting_cost_ || !is_idle) {
    schedule_draw(is_unconfirmed ? kRetryInterval : kRenewalInterval);
  }
}

void LedgerAccount::handle_receipt(ServerId server, const pb::LedgerReceipt& receipt) {
  const auto member = state_.members.find(server);
  const Time send_time{Duration(receipt.send_time_ns())};
  if (loop_.now() >= state_.expiry || receipt.group_epoch() != state_.group_epoch ||
      member == state_.members.end() || send_time > state_.draw_time) {
    return;
  }
  if (server == state_.primary && receipt.has_history()) {
    state_.history = receipt.history();
    if (std::exchange(state_.history_epoch, state_.group_epoch) != state_.group_epoch) {
      schedule_draw(0ms);
    }
  }
  const RequestCost granted = decode_tokens(receipt.granted());
  member->second = {std::max(member->second.send_time, send_time),
                    compute_maximum(member->second.granted, granted)};
  const bool is_paid =
      server == state_.primary && receipt.paid_request_id() > state_.paid_request_id;
  state_.paid_request_id = is_paid ? receipt.paid_request_id() : state_.paid_request_id;
  if (server == state_.primary && !covers_cost(state_.granted, granted)) {
    state_.granted = compute_maximum(state_.granted, granted);
    state_.is_requesting = false;
    // The other members record the grant from the next draw.
    schedule_draw(0ms);
  }
  if (server == state_.primary) {
    is_history_unknown_ = receipt.history().unknown_ms() > 0;
    if (state_.is_requesting && send_time >= state_.request_time && !is_history_unknown_) {
      record_throttle(loop_.now());
    }
  }
  Confirmation common = member->second;
  for (const auto& [id, confirmation] : state_.members) {
    common = {std::min(common.send_time, confirmation.send_time),
              compute_minimum(common.granted, confirmation.granted)};
  }
  if (common.send_time > state_.confirmed_time && !is_history_unknown_) {
    state_.confirmed_time = common.send_time;
    confirmation_time_ = loop_.now();
  }
  state_.expiry = std::max(state_.expiry, common.send_time + kAccountLease);
  if (waiting_cost_ && (is_paid || !covers_cost(state_.usable, common.granted))) {
    retry_timer_.start_soon();
  }
  state_.usable = compute_maximum(state_.usable, common.granted);
}

}  // namespace flowdisk::host
