// Connects one disk's limiter to the clock, the state file and the client's sockets, so that the
// limit also holds across crashes and pauses (journal/limiter.md). A disk of an aggregated policy
// has a ledger account. Its limiter still counts every reply, and is enforced whenever the ledger
// lacks a part of the window.
#pragma once

#include <deque>
#include <map>
#include <optional>

#include "frontend/request.h"
#include "host/lead_bound.h"
#include "host/ledger_account.h"
#include "qos/limiter.h"

namespace flowdisk::host {

class LimitGate {
 public:
  /// The gate starts `retry_timer` for the time at which a refused request may pass.
  LimitGate(EventLoop& loop, StateStore& store, LedgerLink& ledger_link, Timer& retry_timer);

  void set_limits(const Limits& limits) { limiter_.set_limits(limits, loop_.now()); }
  /// An empty `ledger_token` means none. Call it before `set_limits` for the same policy.
  void set_shared_limits(SharedLimits limits);
  /// Declares that the ledger, if any, does not know the replies so far.
  void enforce_limiter();
  /// Returns true if the limiter has a limit and is enforced. Only then does a reply depend on the
  /// disk's earlier owners.
  bool has_own_limits() const {
    return is_limited() && (!account_ || enforcement_timer_.is_pending());
  }
  bool is_limited() const { return limiter_.is_limited(); }
  /// Returns since when a refusal has meant that a limit is exhausted, or `Time::max()`.
  Time get_throttle_start_time() const;
  /// See `LedgerAccount`.
  Time get_outage_start_time() const {
    return account_ ? account_->get_outage_start_time() : Time::max();
  }
  double get_fraction(RequestCost cost) const;
  /// Empties the budgets, and admits nothing for `lead`.
  void restart(Duration lead);
  /// Like `restart` with at least the present lead, for a predecessor whose lead is unknown.
  void assume_lead(Duration lead);
  /// Replaces the assumed leads since `restart` by the predecessor's `lead`. Ends a suspension.
  void correct_lead(Duration lead);
  /// Returns the end of the delay that `restart` imposed.
  Time get_start_time() const { return has_own_limits() ? start_time_ : Time{}; }

  /// While set, a limited disk sends no reply.
  void set_suspended(bool is_suspended);
  bool is_suspended() const { return is_suspended_; }

  /// Records that `client` has sent a request.
  void record_arrival(const frontend::Client& client);
  /// Charges the request and returns `THROTTLE_NONE`, or returns what it must wait for.
  /// `dispatch_time` matters at the reply stage only, and `completed_count` at the other.
  pb::FlowReport::Throttle admit_request(Limiter::Stage stage, RequestCost cost, Time arrival_time,
                                         Time dispatch_time, size_t completed_count);
  /// Declares that no request waits at the reply stage.
  void cancel_reply_wait();

  /// Returns true if a reply must wait until `client` has read its earlier ones. `is_deferring`
  /// then holds until it has, and `retry_timer` runs afterwards.
  bool defer_reply(const frontend::Client& client, RequestCost cost);
  bool is_deferring(const frontend::Client& client) const;
  /// Records that `client` gets the reply to a request that has just passed the reply stage.
  void record_reply(frontend::Client& client, RequestCost cost);
  /// Charges a reply that `client` got on an earlier connection, and has not read.
  void record_inherited_reply(frontend::Client& client, RequestCost cost);
  void record_close(const frontend::Client& client);

  Duration compute_lead() const { return limiter_.compute_lead(loop_.now()); }
  Duration compute_max_lead(RequestCost cost) const { return limiter_.compute_max_lead(cost); }
  /// Returns the lead to assume for a predecessor that left no record.
  Duration compute_worst_lead() const;
  /// Tells whether such a predecessor may have answered a request above `kMaxRequestBytes`.
  void set_large_predecessor_requests(bool has_requests) {
    has_large_predecessor_requests_ = has_requests;
  }
  /// See `LeadBound::set_fallback`.
  void set_lead_fallback(Callback<void(Task)> fallback) {
    lead_bound_.set_fallback(std::move(fallback));
  }
  /// Returns the value to store.
  Duration get_lead_bound() const { return lead_bound_.get_value(); }

 private:
  struct Reply {
    /// As the limiter counts it.
    Time time;
    RequestCost cost;
  };

  /// The replies to one open connection.
  struct Delivery {
    frontend::Client* client = nullptr;
    /// The replies that the client may not have seen. Each new request removes the oldest, so the
    /// front ends' bound on requests applies.
    std::deque<Reply> unseen_replies;
    RequestCost unseen_cost;
    /// Set from a reply until a check finds that the client has read all.
    std::optional<Time> undelivered_time;
    /// The client has had unread replies for longer than the ledger's margin.
    bool is_lagging = false;
    bool is_deferring = false;

    void remove_oldest_replies(size_t kept_count);
  };

  /// Like `admit_request`, for the limiter and without the charge.
  pb::FlowReport::Throttle check_limiter(Limiter::Stage stage, RequestCost cost, Time arrival_time,
                                         Time dispatch_time);
  /// Adds a reply to the limiter's window, which has not admitted it.
  void count_reply(RequestCost cost);
  /// Returns true if a tight budget has held a reply back since the oldest unseen one. It then
  /// has no room for a single late timestamp.
  bool is_budget_exhausted(const Delivery& delivery) const;
  /// Of all lagging clients.
  RequestCost get_unread_cost() const;
  /// The same, with the replies that no check has found read yet.
  RequestCost get_undelivered_cost() const;
  void confirm_replies();
  /// A paused or slow client sees its replies late, so they count from when it does.
  void postpone_unseen_replies(Delivery& delivery, Time now);
  void check_delivery(Delivery& delivery);
  void check_deliveries();

  EventLoop& loop_;
  LedgerLink& ledger_link_;
  Timer& retry_timer_;
  Limiter limiter_;
  std::optional<LedgerAccount> account_;
  LeadBound lead_bound_;
  Time start_time_;
  /// `start_time_` without the assumed leads. No value once another charge has followed those.
  std::optional<Time> known_start_time_;
  /// The end of the latest wait that the limiter imposed on replies.
  Time wait_end_time_;
  /// The limiter has refused a request until this time.
  Time refusal_end_time_ = Time::min();
  /// Of the latest reply at the limiter, if that refused it.
  std::optional<RequestCost> refused_cost_;
  /// By client ID.
  std::map<uint64_t, Delivery> deliveries_;
  bool is_suspended_ = false;
  bool has_large_predecessor_requests_ = false;
  /// The latest arrival that found no unread reply, and the earliest time to look for another.
  Time read_time_;
  Time next_confirmation_time_;
  Timer delivery_timer_;
  /// Pending while the limiter applies beside the ledger.
  Timer enforcement_timer_{loop_, [this] { retry_timer_.start_soon(); }};
};

}  // namespace flowdisk::host
