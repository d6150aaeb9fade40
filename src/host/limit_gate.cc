#include "host/limit_gate.h"

#include <algorithm>

#include "protocol/lease.h"

namespace flowdisk::host {
namespace {

constexpr Duration kMinDeliveryCheckInterval = 10ms;
constexpr Duration kMaxDeliveryCheckInterval = 500ms;
constexpr Duration kMinConfirmationInterval = 1ms;
constexpr Duration kMargin = kLedgerWindow - kPolicyWindow;

}  // namespace

LimitGate::LimitGate(EventLoop& loop, StateStore& store, Timer& retry_timer,
                     Callback<bool()> has_unread_replies)
    : loop_(loop),
      retry_timer_(retry_timer),
      has_unread_replies_(std::move(has_unread_replies)),
      lead_bound_(loop, store, [this] { retry_timer_.start_soon(); }),
      delivery_timer_(loop, [this] { check_delivery(); }) {}

void LimitGate::restart(Duration lead) {
  const Time now = loop_.now();
  limiter_.restart(lead, now);
  start_time_ = wait_end_time_ = now + lead;
  lead_bound_.ensure_covers(lead);
}

void LimitGate::set_suspended(bool is_suspended) {
  is_suspended_ = is_suspended;
  retry_timer_.start_soon();
}

void LimitGate::record_arrival(const frontend::Client& client) {
  if (delivery_timer_.is_pending() || is_budget_exhausted()) {
    postpone_unseen_replies(loop_.now());
  }
  // A front end may have held the request back since before the reply.
  if (!unseen_replies_.empty() && unseen_replies_.size() > client.count_unread_replies()) {
    unseen_replies_.pop_front();
  }
  if (!limiter_.is_tight() || loop_.now() < next_confirmation_time_) {
    return;
  }
  const bool has_unread_replies = has_unread_replies_();
  const Time now = loop_.now();
  next_confirmation_time_ = now + kMinConfirmationInterval;
  if (!has_unread_replies) {
    // A client may pause between its read and its timestamp, so only a later request confirms.
    const Time unseen_time = unseen_replies_.empty() ? now : unseen_replies_.front().time - 1ms;
    limiter_.confirm_replies(std::min(std::exchange(read_time_, now), unseen_time), now);
  }
}

pb::FlowReport::Throttle LimitGate::admit_request(Limiter::Stage stage, RequestCost cost,
                                                  Time arrival_time, Time dispatch_time) {
  if (!limiter_.is_limited()) {
    return pb::FlowReport::THROTTLE_NONE;
  }
  const Time now = loop_.now();
  const bool is_reply = stage == Limiter::Stage::kReply;
  Limiter::Release release = limiter_.get_release(stage, cost, arrival_time, now);
  if (is_reply && now - std::max({release.time, dispatch_time, wait_end_time_}) > kReadLease) {
    // During such a stall, another agent process may have started to use the budget.
    restart(Duration::zero());
    release = limiter_.get_release(stage, cost, arrival_time, now);
  }
  if (release.time > now) {
    // This wait is no stall. A request that costs over `kReadLease` would otherwise restart
    // forever.
    wait_end_time_ = is_reply ? std::max(wait_end_time_, release.time) : wait_end_time_;
    retry_timer_.start_no_later_than(release.time);
    return release.is_bandwidth_bound ? pb::FlowReport::THROTTLE_BANDWIDTH
                                      : pb::FlowReport::THROTTLE_LIMIT;
  }
  if (is_reply && (is_suspended_ || !lead_bound_.ensure_covers(compute_max_lead(cost)))) {
    return pb::FlowReport::THROTTLE_LIMIT;
  }
  limiter_.charge(stage, cost, now);
  return pb::FlowReport::THROTTLE_NONE;
}

void LimitGate::record_reply(RequestCost cost) {
  if (!limiter_.is_limited()) {
    return;
  }
  const Time now = loop_.now();
  if (!delivery_timer_.is_pending()) {
    if (!unseen_replies_.empty() && unseen_replies_.front().time < now - kMargin &&
        !is_budget_exhausted()) {
      unseen_replies_.clear();
    }
    undelivered_time_ = now;
    delivery_timer_.start_at(now + kMinDeliveryCheckInterval);
  }
  unseen_replies_.push_back({now, cost});
}

Duration LimitGate::compute_worst_lead() const {
  return limiter_.compute_max_lead({count_units(kMaxRequestBytes), kMaxRequestBytes});
}

bool LimitGate::is_budget_exhausted() const {
  return limiter_.is_tight() && !unseen_replies_.empty() &&
         wait_end_time_ > unseen_replies_.front().time;
}

void LimitGate::postpone_unseen_replies(Time now) {
  if (unseen_replies_.empty() || unseen_replies_.front().time >= now - kMargin) {
    return;
  }
  RequestCost total;
  for (Reply& reply : unseen_replies_) {
    reply.time = now;
    total.units += reply.cost.units;
    total.bytes += reply.cost.bytes;
  }
  limiter_.postpone_replies(total, now);
  lead_bound_.ensure_covers(limiter_.compute_lead(now));
}

void LimitGate::check_delivery() {
  const bool has_unread_replies = has_unread_replies_();
  const Time now = loop_.now();
  postpone_unseen_replies(now);
  if (!has_unread_replies) {
    // The client may have paused between its last read and that reply's timestamp.
    while (unseen_replies_.size() > 1) {
      unseen_replies_.pop_front();
    }
    return;
  }
  delivery_timer_.start_after(std::clamp((now - undelivered_time_) / 8, kMinDeliveryCheckInterval,
                                         kMaxDeliveryCheckInterval));
}

}  // namespace flowdisk::host
