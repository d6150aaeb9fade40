// One limited quantity (units or bytes) at one point of a disk's request path.
// journal/limiter.md has the derivation and the measurements.
#pragma once

#include <deque>

#include "base/types.h"

namespace flowdisk {

/// The window of the limit and reservation promises.
inline constexpr Duration kPolicyWindow = 5s;
/// One window's budget is spread over this time. The excess absorbs variation in the delay between
/// a reply and the client's timestamp, and leaves a saturating flow 99.3% of its limit.
inline constexpr Duration kLedgerWindow = kPolicyWindow + 35ms;
/// Pacing keeps up to this much unused time as credit.
inline constexpr Duration kLimitBurst = 100ms;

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

  /// Returns the earliest time for `amount`, which may be before `now`. An amount above one
  /// window's budget waits for its whole cost, which accrues no earlier than `arrival_time`.
  Time get_release_time(uint64_t amount, Time arrival_time, Time now);
  /// Requires that the release time has come.
  void charge(uint64_t amount, Time now);
  /// Moves the latest charges, up to `amount`, to `now`.
  void postpone_charges(uint64_t amount, Time now);
  /// Shortens the margin of the charges up to `end_time`, which the client has seen by `now`.
  void confirm_charges(Time end_time, Time now);

  /// Returns the time in which the rate earns `amount`.
  Duration get_cost(uint64_t amount) const { return convert_to_duration(get_fraction(amount)); }
  Duration compute_lead(Time now) const;

 private:
  struct Entry {
    Time expiry;
    /// Of one window's budget.
    double fraction;
  };

  static Duration convert_to_duration(double fraction) {
    return from_seconds(fraction * to_seconds(kLedgerWindow));
  }
  double get_fraction(uint64_t amount) const;
  void expire_entries(Time now);
  void append_entry(Time expiry, double fraction);
  /// Scales the ledger to `owned_fraction` of the budget, and spreads the rest evenly over the
  /// window that ends `lead` after `now`.
  void fill_history(double owned_fraction, Duration lead, Time now);

  uint64_t rate_ = 0;
  bool is_tight_ = false;
  Time pacing_time_;
  /// The same for the peak rate of a tight budget.
  Time peak_time_;
  /// At most one entry per millisecond.
  std::deque<Entry> ledger_;
  double used_fraction_ = 0;
};

}  // namespace flowdisk
