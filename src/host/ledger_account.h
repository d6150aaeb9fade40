// One disk's tokens from the ledger of its aggregated policy. Each reply needs them, so the limit
// holds whichever agents, owners and managers run (journal/limit-ledger.md).
#pragma once

#include <map>

#include "host/ledger_link.h"
#include "qos/decaying_sum.h"
#include "qos/ledger_tokens.h"

namespace flowdisk::host {

/// See `pb::LedgerDraw`.
struct SharedLimits {
  std::string ledger_token;
  RequestCost rates;
  uint64_t revision = 0;
  pb::SignedRates signed_rates;
};

class LedgerAccount {
 public:
  /// `get_unread_cost` is that of the replies that clients may not have read. The account starts
  /// `retry_timer` for the time at which a refused request may pass.
  LedgerAccount(EventLoop& loop, LedgerLink& link, SharedLimits limits,
                Callback<RequestCost()> get_unread_cost, Timer& retry_timer);
  LedgerAccount(const LedgerAccount&) = delete;
  LedgerAccount& operator=(const LedgerAccount&) = delete;
  ~LedgerAccount() { link_.close_account(state_.id); }

  const std::string& get_ledger_token() const { return limits_.ledger_token; }
  /// `limits` has the same token.
  void set_limits(SharedLimits limits) { limits_ = std::move(limits); }
  WindowFraction get_fraction(RequestCost cost) const {
    return compute_window_fraction(cost, limits_.rates);
  }

  /// Returns true if a request may start beside `completed_count` that wait for their replies. Its
  /// tokens are then drawn while it runs.
  bool admit_dispatch(RequestCost cost, size_t completed_count);
  /// Consumes the tokens of a reply and returns true, or asks for them.
  bool admit_reply(RequestCost cost);
  /// Declares that no reply waits.
  void cancel_request();
  /// See `LimitGate::record_inherited_reply`.
  void record_inherited_reply(RequestCost cost);

  /// Returns since when the policy's limits have held the disk back, or `Time::max()` if a refused
  /// request only waits for the servers.
  Time get_throttle_start_time() const;
  /// While a reply waits, returns since when the ledger has not worked. Otherwise `Time::max()`.
  Time get_outage_start_time() const;

 private:
  /// What one member has confirmed in the present group epoch.
  struct Confirmation {
    Time send_time = Time::min();
    RequestCost granted;
  };
  /// Ends with the lease. The totals are those of `pb::LedgerDraw`.
  struct State {
    uint64_t id = 0;
    Time expiry = Time::min();
    Epoch group_epoch = 0;
    ServerId primary = 0;
    /// The primary's latest in `group_epoch`, until the next draw.
    std::optional<pb::LedgerHistory> history;
    Epoch history_epoch = 0;
    std::map<ServerId, Confirmation> members;
    RequestCost granted;
    /// The part of `granted` that every member has recorded.
    RequestCost usable;
    RequestCost consumed;
    RequestCost released;
    uint64_t paid_request_id = 0;
    Time draw_time = Time::min();
    /// The latest draw has asked for tokens, and no grant has followed.
    bool is_requesting = false;
    /// The `draw_time` of the first draw that has asked for them.
    Time request_time;
    /// The `draw_time` of the draw behind `confirmation_time_`.
    Time confirmed_time = Time::min();
  };

  /// Returns what is left of `total`, which is `granted` or `usable`.
  RequestCost get_balance(RequestCost total) const {
    return subtract_saturating(total, state_.consumed + state_.released);
  }
  /// Replaces an account whose lease has ended. The ledger counts its tokens as used.
  void renew_state();
  /// Returns the balance that the recent requests are expected to need.
  RequestCost compute_prefetch() const;
  void request_prefetch();
  /// Records that the limits hold a request back until `end_time` at least.
  void record_throttle(Time end_time);
  void schedule_draw(Duration max_delay);
  /// Returns false if the policy's group is unknown or has no member.
  bool update_members();
  void send_draw();
  void handle_receipt(ServerId server, const pb::LedgerReceipt& receipt);

  EventLoop& loop_;
  LedgerLink& link_;
  SharedLimits limits_;
  Callback<RequestCost()> get_unread_cost_;
  Timer& retry_timer_;
  LedgerLink::Receiver receiver_ = std::bind_front(&LedgerAccount::handle_receipt, this);
  State state_;
  /// The cost of the reply that waits, and its `pb::LedgerDraw::request_id`.
  std::optional<RequestCost> waiting_cost_;
  uint64_t request_id_ = 0;
  Time wait_start_time_;
  Time dispatch_pacing_time_ = Time::min();
  bool is_dispatch_refused_ = false;
  /// The primary lacks the window, so it grants nothing.
  bool is_history_unknown_ = false;
  /// The latest receipt that completed the confirmation of a draw, without `is_history_unknown_`.
  Time confirmation_time_ = Time::min();
  /// Of the latest series of `record_throttle`.
  Time throttle_start_time_;
  Time throttle_end_time_ = Time::min();
  /// Of the latest dispatch or reply.
  Time activity_time_ = Time::min();
  DecayingSum recent_units_;
  DecayingSum recent_bytes_;
  Timer draw_timer_{loop_, [this] { send_draw(); }};
};

}  // namespace flowdisk::host
