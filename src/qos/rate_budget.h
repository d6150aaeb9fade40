// One limited quantity (units or bytes) at one point of a disk's request path.
// journal/limiter.md has the derivation and the measurements.
#pragma once

#include <deque>
#include <vector>

#include "base/types.h"

namespace flowdisk {

/// The window of the limit and reservation promises.
inline constexpr Duration kPolicyWindow = 5s;
/// One window's budget is spread over this time. The excess absorbs variation in the delay between
/// a reply and the client's timestamp, and leaves a saturating flow 99.3% of its limit.
inline constexpr Duration kLedgerWindow = kPolicyWindow + 35ms;
/// Pacing keeps up to this much unused time as credit.
inline constexpr Duration kLimitBurst = 100ms;

/// Returns the part of one window's budget. `rate` is per second; 0 means none.
inline double compute_budget_fraction(uint64_t amount, uint64_t rate) {
  return rate == 0 ? 0
                   : static_cast<double>(amount) /
                         (static_cast<double>(rate) * to_seconds(kPolicyWindow));
}

/// Pacing spreads the requests evenly, and a sliding ledger keeps every window within the budget
/// exactly. After a start or a raise, the ledger counts the part of the past window that the disk
/// did not own as used: a predecessor, or another disk of an aggregated policy, may have used it.
///
/// The *lead* of a history is the most by which any suffix of it is ahead of the rate, as a time. A
/// successor that starts empty after that delay exceeds no window that spans both histories.
class RateBudget {
 public:
  /// `rate` is per second; 0 means none. `is_tight` is for a flow that is owed nearly the whole
  /// budget in every window. It is paced at 99.9%, and spends its credit gradually.
  void set_rate(uint64_t rate, bool is_tight, Time now);
  /// Forgets the history, and starts empty after a predecessor whose lead is at most `lead`.
  void restart(Duration lead, Time now);

  /// Earlier idle time then allows no burst.
  void drop_credit(Time now) { credit_start_time_ = now; }

  /// Returns the earliest time for `amount`, which may be before `now`. An amount above one
  /// window's budget waits for its whole cost, which accrues no earlier than `arrival_time`.
  /// `unread_amount` is what the caller keeps postponing. An amount that does not fit beside it, or
  /// into the part of the window that the disk owned, waits one window longer than its cost.
  Time get_release_time(uint64_t amount, uint64_t unread_amount, Time arrival_time, Time now);
  /// Requires that the release time has come.
  void charge(uint64_t amount, Time now);
  /// Moves a charge of `amount` from `charge_time` to `now`, also if it has expired.
  void postpone_charge(uint64_t amount, Time charge_time, Time now);
  /// Shortens the margin of the charges up to `end_time`, which the client has seen by `now`.
  void confirm_charges(Time end_time, Time now);

  /// Returns the time in which the rate earns `amount`.
  Duration get_cost(uint64_t amount) const { return convert_to_duration(get_fraction(amount)); }
  /// Returns the part of one window's budget.
  double get_fraction(uint64_t amount) const;
  Duration compute_lead(Time now) const;

 private:
  struct Entry {
    Time expiry;
    uint64_t amount = 0;
    /// At the charge. After a decrease the entry keeps its fraction of that rate's budget, so the
    /// flow slows down without a pause.
    uint64_t rate = 0;
    /// Of an entry without an amount: a part of the window that the disk did not own.
    double unowned_fraction = 0;
  };
  struct RatePeriod {
    Time start_time;
    uint64_t rate;
  };

  static Duration convert_to_duration(double fraction) {
    return from_seconds(fraction * to_seconds(kLedgerWindow));
  }
  double get_entry_fraction(const Entry& entry) const;
  /// Returns when the rates since `start_time`, each up to the present one, have earned `amount`.
  Time compute_accrual_time(uint64_t amount, Time start_time) const;
  /// Returns when the charges will have fallen to `fraction`.
  Time find_idle_time(double fraction) const;
  void expire_entries(Time now);
  void append_charge(uint64_t amount, Time now);
  void record_rate(Time now);
  /// Replaces the entries for what the disk did not own of the present rate in the past window.
  void fill_history(Time now);

  uint64_t rate_ = 0;
  bool is_tight_ = false;
  Time pacing_time_;
  Time credit_start_time_;
  /// The rate at which the time until `pacing_time_` pays for the latest charge.
  uint64_t pacing_rate_ = 0;
  /// The same as `pacing_time_` for the peak rate of a tight budget.
  Time peak_time_;
  /// By expiry. The charges of one millisecond share an entry.
  std::deque<Entry> ledger_;
  double used_fraction_ = 0;
  /// Since the latest `restart`, and the argument of that.
  std::vector<RatePeriod> rate_periods_;
  Duration restart_lead_{};
};

}  // namespace flowdisk
