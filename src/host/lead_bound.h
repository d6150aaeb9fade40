// A durable upper bound on a limiter's lead. The ledger is lost in a crash; the next process waits
// for this bound instead of a whole window (journal/limiter.md).
#pragma once

#include "base/lifetime.h"
#include "host/state_store.h"

namespace flowdisk::host {

class LeadBound {
 public:
  /// `on_raised` runs when a higher bound has become durable.
  LeadBound(EventLoop& loop, StateStore& store, Task on_raised);

  /// For a bound that the state file cannot take. `fallback` makes every later process assume the
  /// worst lead unless it loads a state from after the call, and then runs its argument.
  void set_fallback(Callback<void(Task)> fallback) { fallback_ = std::move(fallback); }

  /// Returns true if the durable bound covers `lead`. Otherwise starts to raise it.
  bool ensure_covers(Duration lead);
  /// For a limiter that has restarted with `lead`. Covers that, and lowers the bound as the wait
  /// passes, so that a later process waits only for the rest.
  void start_countdown(Duration lead);
  /// Returns the value to store.
  Duration get_value() const { return value_; }

 private:
  /// Covers the limiter's burst and a request that costs 50 ms.
  static constexpr Duration kMinimum = 150ms;

  void handle_saved(Duration saved_value, bool is_durable);
  void lower_value();

  EventLoop& loop_;
  StateStore& store_;
  Task on_raised_;
  Callback<void(Task)> fallback_;
  Duration value_ = kMinimum;
  Duration durable_value_ = kMinimum;
  /// The limiter's lead ends by this time.
  Time end_time_;
  Timer reset_timer_;
  Lifetime lifetime_;
};

}  // namespace flowdisk::host
