#include "host/limit_gate.h"

#include <algorithm>

#include "protocol/lease.h"

namespace flowdisk::host {
namespace {

constexpr Duration kMinDeliveryCheckInterval = 10ms;
constexpr Duration kMaxDeliveryCheckInterval = 100ms;
constexpr Duration kMinConfirmationInterval = 1ms;
constexpr Duration kMargin = kLedgerWindow - kPolicyWindow;
/// Unread replies take their part of every window. Beyond one second of the limit, a lagging client
/// gets no more, so that the others keep the rest.
constexpr double kMaxUnreadFraction = 0.2;
/// With the window in which the recalled replies expire, this is within the bound on a stall.
constexpr Duration kRecallTimeout = 3s;

}  // namespace

LimitGate::LimitGate(EventLoop& loop, StateStore& store, LedgerLink& ledger_link,
                     Timer& retry_timer)
    : loop_(loop),
      ledger_link_(ledger_link),
      retry_timer_(retry_timer),
      lead_bound_(loop, store, [this] { retry_timer_.start_soon(); }),
      delivery_timer_(loop, [this] { check_deliveries(); }) {}

void LimitGate::set_shared_limits(SharedLimits limits) {
  const bool is_same_ledger = limits.ledger_token == (account_ ? account_->get_ledger_token() : "");
  if (!is_same_ledger && is_limited()) {
    enforce_limiter();
  }
  if (limits.ledger_token.empty()) {
    account_.reset();
  } else if (is_same_ledger) {
    account_->set_limits(std::move(limits));
  } else {
    account_.emplace(
        loop_, ledger_link_, std::move(limits), [this] { return get_undelivered_cost(); },
        retry_timer_);
  }
  retry_timer_.start_soon();
}

void LimitGate::enforce_limiter() {
  enforcement_timer_.start_after(kLedgerWindow + kAccountLifetime);
  lead_bound_.ensure_covers(compute_lead());
}

Time LimitGate::get_throttle_start_time() const {
  if (!account_) {
    return is_limited() ? Time::min() : Time::max();
  }
  return has_own_limits() && refusal_end_time_ + kLimitBurst > loop_.now()
             ? Time::min()
             : account_->get_throttle_start_time();
}

double LimitGate::get_fraction(RequestCost cost) const {
  return std::max(limiter_.get_fraction(cost),
                  account_ ? account_->get_fraction(cost).get_larger() : 0);
}

void LimitGate::restart(Duration lead) {
  const Time now = loop_.now();
  limiter_.restart(lead, now);
  start_time_ = wait_end_time_ = now + lead;
  known_start_time_ = start_time_;
  if (!account_ || has_own_limits()) {
    lead_bound_.start_countdown(lead);
  }
}

void LimitGate::assume_lead(Duration lead) {
  const std::optional<Time> known_start_time = known_start_time_;
  restart(std::max(lead, compute_lead()));
  known_start_time_ = known_start_time;
}

void LimitGate::correct_lead(Duration lead) {
  lead = std::max(lead, known_start_time_ ? *known_start_time_ - loop_.now() : compute_lead());
  if (is_suspended_ || loop_.now() + lead < start_time_) {
    restart(lead);
    set_suspended(false);
  }
}

void LimitGate::set_suspended(bool is_suspended) {
  is_suspended_ = is_suspended;
  retry_timer_.start_soon();
}

void LimitGate::record_arrival(const frontend::Client& client) {
  if (const auto entry = deliveries_.find(client.get_id()); entry != deliveries_.end()) {
    Delivery& delivery = entry->second;
    if (delivery.undelivered_time || is_budget_exhausted(delivery)) {
      postpone_unseen_replies(delivery, loop_.now());
    }
    // A front end may have held the request back since before the reply.
    if (const size_t count = delivery.unseen_replies.size();
        count > 0 && count > client.count_unread_replies()) {
      delivery.remove_oldest_replies(count - 1);
    }
  }
  if (limiter_.is_tight() && loop_.now() >= next_confirmation_time_) {
    confirm_replies();
  }
}

void LimitGate::confirm_replies() {
  const bool has_unread_replies = std::ranges::any_of(
      deliveries_, [](const auto& entry) { return entry.second.client->has_unread_replies(); });
  const Time now = loop_.now();
  next_confirmation_time_ = now + kMinConfirmationInterval;
  if (has_unread_replies) {
    return;
  }
  // A client may pause between its read and its timestamp, so only a later request confirms.
  Time end_time = std::exchange(read_time_, now);
  for (const auto& [id, delivery] : deliveries_) {
    if (!delivery.unseen_replies.empty() &&
        delivery.unseen_replies.front().time > now - kLedgerWindow) {
      end_time = std::min(end_time, delivery.unseen_replies.front().time - 1ms);
    }
  }
  limiter_.confirm_replies(end_time, now);
}

pb::FlowReport::Throttle LimitGate::admit_request(Limiter::Stage stage, RequestCost cost,
                                                  Time arrival_time, Time dispatch_time,
                                                  size_t completed_count) {
  const bool is_reply = stage == Limiter::Stage::kReply;
  if (has_own_limits()) {
    if (const auto throttle = check_limiter(stage, cost, arrival_time, dispatch_time)) {
      return throttle;
    }
  }
  if (account_ &&
      !(is_reply ? account_->admit_reply(cost) : account_->admit_dispatch(cost, completed_count))) {
    const WindowFraction fraction = account_->get_fraction(cost);
    return fraction.bytes > fraction.units ? pb::FlowReport::THROTTLE_BANDWIDTH
                                           : pb::FlowReport::THROTTLE_LIMIT;
  }
  if (has_own_limits()) {
    known_start_time_ = is_reply ? std::nullopt : known_start_time_;
    limiter_.charge(stage, cost, loop_.now());
  } else if (is_reply && account_) {
    count_reply(cost);
  }
  return pb::FlowReport::THROTTLE_NONE;
}

void LimitGate::count_reply(RequestCost cost) {
  known_start_time_.reset();
  limiter_.postpone_replies(cost, loop_.now() - 2 * kLedgerWindow, loop_.now());
}

void LimitGate::cancel_reply_wait() {
  if (account_) {
    account_->cancel_request();
  }
}

pb::FlowReport::Throttle LimitGate::check_limiter(Limiter::Stage stage, RequestCost cost,
                                                  Time arrival_time, Time dispatch_time) {
  const Time now = loop_.now();
  const bool is_reply = stage == Limiter::Stage::kReply;
  const Limiter::Release release = limiter_.get_release(
      stage, cost, arrival_time, now, is_reply ? get_unread_cost() : RequestCost{});
  if (is_reply) {
    refused_cost_ = release.time > now ? std::optional(cost) : std::nullopt;
  }
  if (is_reply && now - std::max({release.time, dispatch_time, wait_end_time_}) > kReadLease) {
    // During such a stall, another agent process may have started to use the budget.
    limiter_.drop_credit(now);
  }
  if (release.time > now) {
    wait_end_time_ = is_reply ? std::max(wait_end_time_, release.time) : wait_end_time_;
    refusal_end_time_ = std::max(refusal_end_time_, release.time);
    retry_timer_.start_no_later_than(release.time);
    return release.is_bandwidth_bound ? pb::FlowReport::THROTTLE_BANDWIDTH
                                      : pb::FlowReport::THROTTLE_LIMIT;
  }
  if (is_reply && (is_suspended_ || !lead_bound_.ensure_covers(compute_max_lead(cost)))) {
    return pb::FlowReport::THROTTLE_LIMIT;
  }
  return pb::FlowReport::THROTTLE_NONE;
}

bool LimitGate::defer_reply(const frontend::Client& client, RequestCost cost) {
  const auto entry = deliveries_.find(client.get_id());
  if (entry == deliveries_.end() || !entry->second.is_lagging || !client.can_defer_replies()) {
    return false;
  }
  Delivery& delivery = entry->second;
  delivery.is_deferring |= get_fraction(get_unread_cost() + cost) > kMaxUnreadFraction;
  if (delivery.is_deferring) {
    refused_cost_.reset();
  }
  return delivery.is_deferring;
}

bool LimitGate::is_deferring(const frontend::Client& client) const {
  const auto entry = deliveries_.find(client.get_id());
  return entry != deliveries_.end() && entry->second.is_deferring;
}

void LimitGate::record_reply(frontend::Client& client, RequestCost cost) {
  if (!is_limited() || !client.is_open()) {
    return;
  }
  const Time now = loop_.now();
  Delivery& delivery = deliveries_.try_emplace(client.get_id(), &client).first->second;
  if (!delivery.undelivered_time) {
    if (!delivery.unseen_replies.empty() && delivery.unseen_replies.front().time < now - kMargin &&
        !is_budget_exhausted(delivery)) {
      delivery.remove_oldest_replies(0);
    }
    delivery.undelivered_time = now;
    delivery_timer_.start_no_later_than(now + kMinDeliveryCheckInterval);
  }
  delivery.unseen_replies.push_back({now, cost});
  delivery.unseen_cost = delivery.unseen_cost + cost;
}

void LimitGate::record_inherited_reply(frontend::Client& client, RequestCost cost) {
  count_reply(cost);
  if (account_) {
    account_->record_inherited_reply(cost);
  }
  record_reply(client, cost);
}

void LimitGate::record_close(const frontend::Client& client) {
  if (auto node = deliveries_.extract(client.get_id()); node && node.mapped().undelivered_time) {
    postpone_unseen_replies(node.mapped(), loop_.now());
    retry_timer_.start_soon();
  }
}

Duration LimitGate::compute_worst_lead() const {
  const uint64_t bytes = has_large_predecessor_requests_ ? UINT32_MAX : kMaxRequestBytes;
  return limiter_.compute_max_lead({count_units(bytes), bytes});
}

void LimitGate::Delivery::remove_oldest_replies(size_t kept_count) {
  for (; unseen_replies.size() > kept_count; unseen_replies.pop_front()) {
    unseen_cost = unseen_cost - unseen_replies.front().cost;
  }
}

bool LimitGate::is_budget_exhausted(const Delivery& delivery) const {
  return limiter_.is_tight() && !delivery.unseen_replies.empty() &&
         wait_end_time_ > delivery.unseen_replies.front().time;
}

RequestCost LimitGate::get_unread_cost() const {
  RequestCost cost;
  for (const auto& [id, delivery] : deliveries_) {
    cost = delivery.is_lagging ? cost + delivery.unseen_cost : cost;
  }
  return cost;
}

RequestCost LimitGate::get_undelivered_cost() const {
  RequestCost cost;
  for (const auto& [id, delivery] : deliveries_) {
    cost = delivery.undelivered_time ? cost + delivery.unseen_cost : cost;
  }
  return cost;
}

void LimitGate::postpone_unseen_replies(Delivery& delivery, Time now) {
  if (delivery.unseen_replies.empty() || delivery.unseen_replies.front().time >= now - kMargin) {
    return;
  }
  known_start_time_.reset();
  for (Reply& reply : delivery.unseen_replies) {
    limiter_.postpone_replies(reply.cost, std::exchange(reply.time, now), now);
  }
  if (has_own_limits()) {
    lead_bound_.ensure_covers(limiter_.compute_lead(now));
  }
}

void LimitGate::check_delivery(Delivery& delivery) {
  const bool has_unread_replies = delivery.client->has_unread_replies();
  const Time now = loop_.now();
  postpone_unseen_replies(delivery, now);
  const Duration lag = now - *delivery.undelivered_time;
  const bool is_lagging = has_unread_replies && lag > kMargin;
  if (std::exchange(delivery.is_lagging, is_lagging) != is_lagging) {
    retry_timer_.start_soon();
  }
  if (has_unread_replies) {
    delivery_timer_.start_no_later_than(
        now + std::clamp(lag / 8, kMinDeliveryCheckInterval, kMaxDeliveryCheckInterval));
    return;
  }
  // The client may have paused between its last read and that reply's timestamp.
  delivery.remove_oldest_replies(1);
  delivery.undelivered_time.reset();
  delivery.is_deferring = false;
}

void LimitGate::check_deliveries() {
  for (auto& [id, delivery] : deliveries_) {
    if (delivery.undelivered_time) {
      check_delivery(delivery);
    }
  }
  const RequestCost unread_cost = get_unread_cost();
  const bool is_blocked = has_own_limits() && refused_cost_ &&
                          limiter_.get_fraction(*refused_cost_) <= 1 &&
                          limiter_.get_fraction(unread_cost + *refused_cost_) > 1;
  // A recall removes its own entry.
  for (auto next = deliveries_.begin(); next != deliveries_.end();) {
    const Delivery& delivery = (next++)->second;
    delivery.client->set_backpressure(delivery.is_lagging &&
                                      get_fraction(unread_cost) > kMaxUnreadFraction);
    if (is_blocked && delivery.is_lagging &&
        loop_.now() > *delivery.undelivered_time + kRecallTimeout) {
      delivery.client->recall_replies();
    }
  }
}

}  // namespace flowdisk::host
