// The host's source of reservation deadlines. docs/qos.md derives the guarantee.
#pragma once

#include <algorithm>

#include "qos/control_periods.h"
#include "qos/decaying_sum.h"
#include "qos/rate_budget.h"

namespace flowdisk {

/// A reservation is scheduled this much above its nominal rate, so that jitter at the edges of a
/// window cannot cause a miss.
inline constexpr double kReservationMargin = 1.03;

/// The part of each node that the surplus keeps, whatever the reserved flows do. P5 promises
/// reservations of 90%, which take 92.7% with their margin.
inline constexpr double kFloorFraction = 0.07;
/// In overload, reservations together get at most this fraction of the capacity.
inline constexpr double kMaxReservedFraction = 1 - kFloorFraction;

/// Of a reservation. Above the margin and the variation of a flow that gets no surplus.
inline constexpr double kAheadFactor = 1.25;

/// Deadlines that have passed by less than the lag plus this are equal. A server measures its lag
/// in such steps, so that the hosts learn of it before their clocks' credit ends.
inline constexpr Duration kLagResolution = kMaxLateness / 2;

/// Longer than the burst in which a flow spends its credit, and shorter than a trend.
inline constexpr Duration kBurstTime = kTrendTime / 4;

/// Advances by `cost / rate` for each fragment that is served under the reservation.
class ReservationClock {
 public:
  /// The credit for idle time, and the longest delay that a flow makes up afterwards.
  static constexpr Duration kMaxCredit = kMaxLateness;

  /// Above a deadline lag of `kTrendTime`, every clock slows down in proportion, which bounds the
  /// lag in a lasting overload.
  static double get_slowdown(Duration lag) {
    return std::max(1.0, to_seconds(lag) / to_seconds(kTrendTime));
  }

  /// Returns the deadline of the next fragment. `lag` is how far the servers run behind the
  /// deadlines: the credit counts from there, so that overload shrinks all flows in proportion.
  /// Flows with over half of their credit left get the same deadline, because arrival order gives
  /// them the lowest tail latency.
  Time get_deadline(Time now, Duration lag) const {
    return std::max(next_deadline_, now - lag - kLagResolution);
  }

  /// Charges `cost` policy units at `reservation` units per second. Returns the charged time.
  Duration charge(Time now, Duration lag, double cost, double reservation) {
    const Duration charged =
        from_seconds(get_slowdown(lag) * cost / (kReservationMargin * reservation));
    if (const Duration unused = now - lag - kMaxCredit - next_deadline_; unused > 0s) {
      // A flow that was inactive for a whole window has none left that the surplus could rescue.
      deficit_ = unused < kPolicyWindow ? std::min(deficit_ + unused, kTrendTime) : Duration{};
      next_deadline_ += unused;
    }
    next_deadline_ += charged;
    return charged;
  }

  /// Takes back the charge of a fragment that was served from the surplus.
  /// With `has_late_server`, the clock keeps a lead of `kMaxCredit`. The flow would otherwise spend
  /// the refunds of its idle servers at the late one, ahead of flows that miss their reservations.
  void refund(Time now, Duration charged, bool has_late_server) {
    if (has_late_server && !has_deficit() && next_deadline_ <= now + kMaxCredit) {
      return;
    }
    next_deadline_ -= charged;
    deficit_ -= std::min(deficit_, charged);
  }

  /// Returns true until the surplus has made up the reservation that a recent pause left unused.
  bool has_deficit() const { return deficit_ > 0s; }

  /// Multiplies the charges that reach past `now` by `factor`, after a change of the reservation.
  void rescale_charges(Time now, double factor) {
    next_deadline_ = std::min(next_deadline_, now) +
                     from_seconds(factor * std::max(0.0, to_seconds(next_deadline_ - now)));
  }

  /// `reserved_time` is the completed fragment's cost divided by the reservation.
  void record_completion(Time now, Duration reserved_time) {
    service_seconds_.add(now, to_seconds(reserved_time));
  }

  /// See `kIoFlagAhead`.
  bool is_ahead(Time now) const { return service_seconds_.get_rate(now) > kAheadFactor; }

 private:
  Time next_deadline_{};
  Duration deficit_{};
  DecayingSum service_seconds_{kBurstTime};
};

}  // namespace flowdisk
