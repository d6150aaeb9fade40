// The window of one aggregated policy's limit and bandwidth cap, and the fair queue of its disks.
// The caller keeps the timer and the connections. journal/limit-ledger.md has the design.
#pragma once

#include <deque>
#include <limits>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "qos/ledger_tokens.h"

namespace flowdisk {

/// A token counts against every window from its grant until the host reports that a client has read
/// its reply, and for one window from then on.
class LimitLedger {
 public:
  using AccountId = uint64_t;

  /// Per second.
  void set_rates(RequestCost rates) { rates_ = rates; }
  /// Records `draw`, unless a later one of its account has arrived. Queues its request only if
  /// `is_primary`.
  void apply_draw(const pb::LedgerDraw& draw, bool is_primary, Time now);
  /// Serves the queue, and returns the accounts whose receipts have changed.
  std::vector<AccountId> grant_requests(Time now);
  /// Returns when to call `grant_requests` again, besides after each of the other two calls.
  std::optional<Time> get_next_grant_time() const { return next_grant_time_; }
  /// Removes and returns the accounts without a recent draw, whose tokens then count as used.
  std::vector<AccountId> expire_accounts(Time now);

  /// Declares that tokens from before this call may be in the window until `end_time`. No grant
  /// precedes that time, unless `adopt_history` shortens it.
  void reset_history(Time end_time);
  pb::LedgerHistory make_history(Time now) const;
  /// `history` was made after this ledger's server joined the group.
  void adopt_history(const pb::LedgerHistory& history, Time now);

  /// `id` must exist.
  pb::LedgerReceipt make_receipt(AccountId id) const;
  bool is_empty() const { return accounts_.empty() && charges_.empty(); }

 private:
  struct QueuePosition {
    double rounded_finish_tag = 0;
    Time arrival_time;
    AccountId account = 0;

    auto operator<=>(const QueuePosition&) const = default;
  };
  struct Request {
    uint64_t id = 0;
    RequestCost minimum;
    RequestCost maximum;
    Time arrival_time;
    double start_tag = 0;
    QueuePosition position;
  };
  struct Account {
    Epoch group_epoch = 0;
    int64_t send_time_ns = 0;
    Time expiry;
    /// Totals. `charged` is the part of `consumed` that has entered `charges_`.
    RequestCost granted;
    RequestCost consumed;
    RequestCost released;
    RequestCost charged;
    /// The part of `consumed - charged` that is older than a window, as that of a paused client.
    RequestCost stale;
    Time consumption_time;
    std::optional<Request> request;
    uint64_t paid_request_id = 0;
    /// The virtual time up to which the account has been served.
    double service_tag = std::numeric_limits<double>::lowest();

    RequestCost get_held() const { return subtract_saturating(granted, released + charged); }
  };
  /// A charge keeps its fraction when the rates change, so a change causes no burst and no pause.
  struct Charge {
    Time expiry;
    WindowFraction fraction;
  };
  /// The one request above a window's budget that is being paid for.
  struct Payment {
    AccountId account = 0;
    uint64_t request_id = 0;
    Time start_time;
    double paid_fraction = 0;
  };

  WindowFraction get_fraction(RequestCost cost) const {
    return compute_window_fraction(cost, rates_);
  }
  bool is_oversized(const Request& request) const;
  void update_totals(Account& account, const pb::LedgerDraw& draw, Time now);
  void enqueue_request(AccountId id, Request request);
  void dequeue_request(AccountId id);
  /// Returns what a grant of at least `minimum` may take of the window.
  WindowFraction compute_room(WindowFraction minimum) const;
  /// These two return false if the window has no room. `allowance` bounds the part of a window in a
  /// grant above the minimum.
  bool grant_tokens(AccountId id, double allowance, Time now, std::vector<AccountId>& changed_ids);
  bool pay_installment(AccountId id, Time now, std::vector<AccountId>& changed_ids);
  /// Serves a request that has waited long behind the first one, which lacks room. Returns false if
  /// none fits.
  bool bypass_first_request(Time now, std::vector<AccountId>& changed_ids);
  /// Continues the payment, or begins that of the oldest oversized request.
  Payment& select_payment(Time now);
  /// Advances the pacing and the virtual time, and removes the request of `id` from the queue.
  void record_service(AccountId id, double fraction, Time now);
  void append_charge(WindowFraction fraction, Time now);
  void insert_charge(WindowFraction fraction, Time expiry);
  void expire_charges(Time now);

  RequestCost rates_;
  Epoch group_epoch_ = 0;
  Time unknown_end_time_ = Time::min();
  bool has_adopted_history_ = false;
  std::map<AccountId, Account> accounts_;
  /// The sums of `Account::get_held` and of `Account::stale`.
  RequestCost held_;
  RequestCost stale_;
  /// By expiry.
  std::deque<Charge> charges_;
  WindowFraction charged_fraction_;
  /// Weighted fair queuing, by finish tag. Tags are in windows.
  std::set<QueuePosition> queue_;
  double virtual_time_ = 0;
  /// What has bypassed the first request since one was last served.
  double bypassed_fraction_ = 0;
  Time pacing_time_ = Time::min();
  std::optional<Payment> payment_;
  std::optional<Time> next_grant_time_;
};

}  // namespace flowdisk
