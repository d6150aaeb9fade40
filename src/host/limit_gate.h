// Connects one disk's limiter to the clock, the state file and the client's sockets, so that the
// limit also holds across crashes and pauses (journal/limiter.md).
#pragma once

#include <deque>

#include "frontend/request.h"
#include "host/lead_bound.h"
#include "qos/limiter.h"

namespace flowdisk::host {

class LimitGate {
 public:
  /// The gate starts `retry_timer` for the time at which a refused request may pass.
  LimitGate(EventLoop& loop, StateStore& store, Timer& retry_timer,
            Callback<bool()> has_unread_replies);

  void set_limits(const Limits& limits) { limiter_.set_limits(limits, loop_.now()); }
  bool is_limited() const { return limiter_.is_limited(); }
  /// Empties the budgets, and admits nothing for `lead`.
  void restart(Duration lead);
  /// Returns the end of the delay that `restart` imposed.
  Time get_start_time() const { return start_time_; }

  /// While set, a limited disk sends no reply.
  void set_suspended(bool is_suspended);
  bool is_suspended() const { return is_suspended_; }

  /// Records that `client` has sent a request.
  void record_arrival(const frontend::Client& client);
  /// Charges the request and returns `THROTTLE_NONE`, or returns what it must wait for.
  /// `dispatch_time` matters at the reply stage only.
  pb::FlowReport::Throttle admit_request(Limiter::Stage stage, RequestCost cost, Time arrival_time,
                                         Time dispatch_time);

  /// Records that a client gets the reply to a request that has just passed the reply stage.
  void record_reply(RequestCost cost);

  Duration compute_lead() const { return limiter_.compute_lead(loop_.now()); }
  Duration compute_max_lead(RequestCost cost) const { return limiter_.compute_max_lead(cost); }
  /// Returns the lead to assume for a predecessor that left no record.
  Duration compute_worst_lead() const;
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

  /// Returns true if a tight budget has held a reply back since the oldest unseen one. It then
  /// has no room for a single late timestamp.
  bool is_budget_exhausted() const;
  /// A paused or slow client sees its replies late, so they count from when it does.
  void postpone_unseen_replies(Time now);
  void check_delivery();

  EventLoop& loop_;
  Timer& retry_timer_;
  Callback<bool()> has_unread_replies_;
  Limiter limiter_;
  LeadBound lead_bound_;
  Time start_time_;
  /// The end of the latest wait that the limiter imposed on replies.
  Time wait_end_time_;
  /// The replies that the client may not have seen. Each new request removes the oldest, so the
  /// front ends' bound on requests applies.
  std::deque<Reply> unseen_replies_;
  bool is_suspended_ = false;
  /// The latest arrival that found no unread reply, and the earliest time to look for another.
  Time read_time_;
  Time next_confirmation_time_;
  /// The timer is pending from this reply until the sockets are empty.
  Time undelivered_time_;
  Timer delivery_timer_;
};

}  // namespace flowdisk::host
