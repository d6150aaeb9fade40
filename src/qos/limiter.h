// The IOPS limit and the bandwidth cap of one disk. The caller keeps the queues and the timers.
#pragma once

#include <array>

#include "qos/rate_budget.h"

namespace flowdisk {

struct RequestCost {
  uint64_t units = 0;
  uint64_t bytes = 0;

  RequestCost operator+(RequestCost other) const {
    return {units + other.units, bytes + other.bytes};
  }
  RequestCost operator-(RequestCost other) const {
    return {units - other.units, bytes - other.bytes};
  }
};

/// Per second; 0 means none.
struct Limits {
  uint64_t units = 0;
  uint64_t bytes = 0;
  /// A reservation near the limit makes the budget tight.
  uint64_t reserved_units = 0;
};

class Limiter {
 public:
  /// A request passes both stages. The second exists because requests that a stall has held up
  /// complete together.
  enum class Stage : uint8_t { kDispatch, kReply };

  struct Release {
    Time time;
    /// True if the bandwidth cap, rather than the IOPS limit, determines `time`.
    bool is_bandwidth_bound = false;
  };

  void set_limits(const Limits& limits, Time now);
  bool is_limited() const { return is_limited_; }
  /// See `RateBudget::set_rate`.
  bool is_tight() const { return is_tight_; }
  /// Starts empty after a predecessor whose lead (see `RateBudget`) is at most `lead`.
  void restart(Duration lead, Time now);
  /// See `RateBudget::drop_credit`.
  void drop_credit(Time now);

  /// `arrival_time` is when the client's request arrived, at either stage. `unread_cost` is that of
  /// the replies that the caller keeps postponing.
  Release get_release(Stage stage, RequestCost cost, Time arrival_time, Time now,
                      RequestCost unread_cost = {});
  void charge(Stage stage, RequestCost cost, Time now);
  /// Counts replies of `cost` as sent at `now` instead of `reply_time`.
  void postpone_replies(RequestCost cost, Time reply_time, Time now);
  /// Records that the client has seen the replies up to `end_time`.
  void confirm_replies(Time end_time, Time now);

  /// Returns the part of one window's budget, under the stricter limit.
  double get_fraction(RequestCost cost) const;
  /// Returns the lead of the replies so far.
  Duration compute_lead(Time now) const;
  /// Returns the highest lead that replies of at most `cost` can reach.
  Duration compute_max_lead(RequestCost cost) const;

 private:
  struct Budgets {
    RateBudget units;
    RateBudget bytes;
  };

  /// Indexed by `Stage`.
  std::array<Budgets, 2> stages_;
  bool is_tight_ = false;
  bool is_limited_ = false;
};

}  // namespace flowdisk
