// What the two ends of the limit ledger share. See docs/policies.md.
#pragma once

#include <algorithm>

#include "protocol/ledger.pb.h"
#include "qos/limiter.h"

namespace flowdisk {

/// A host may use an account's tokens for this long after a draw that every member has answered.
inline constexpr Duration kAccountLease = 1s;
/// A server keeps an account for this long after a draw. Allows clock rates to differ by 10%.
inline constexpr Duration kAccountLifetime = kAccountLease + kAccountLease / 10;

inline RequestCost decode_tokens(const pb::Tokens& tokens) {
  return {tokens.units(), tokens.bytes()};
}

inline pb::Tokens encode_tokens(RequestCost cost) {
  pb::Tokens tokens;
  tokens.set_units(cost.units);
  tokens.set_bytes(cost.bytes);
  return tokens;
}

/// These three work on the units and on the bytes separately.
inline RequestCost compute_maximum(RequestCost first, RequestCost second) {
  return {std::max(first.units, second.units), std::max(first.bytes, second.bytes)};
}
inline RequestCost compute_minimum(RequestCost first, RequestCost second) {
  return {std::min(first.units, second.units), std::min(first.bytes, second.bytes)};
}
inline RequestCost subtract_saturating(RequestCost minuend, RequestCost subtrahend) {
  return minuend - compute_minimum(minuend, subtrahend);
}

inline bool covers_cost(RequestCost tokens, RequestCost cost) {
  return tokens.units >= cost.units && tokens.bytes >= cost.bytes;
}

/// Parts of one window's budget.
struct WindowFraction {
  double units = 0;
  double bytes = 0;

  double get_larger() const { return std::max(units, bytes); }
  WindowFraction operator+(WindowFraction other) const {
    return {units + other.units, bytes + other.bytes};
  }
  WindowFraction operator*(double factor) const { return {units * factor, bytes * factor}; }
};

/// `rates` is per second, and 0 means none.
inline WindowFraction compute_window_fraction(RequestCost cost, RequestCost rates) {
  return {compute_budget_fraction(cost.units, rates.units),
          compute_budget_fraction(cost.bytes, rates.bytes)};
}

/// Rounds down.
inline RequestCost scale_cost(RequestCost cost, double factor) {
  return factor >= 1 ? cost
                     : RequestCost{static_cast<uint64_t>(static_cast<double>(cost.units) * factor),
                                   static_cast<uint64_t>(static_cast<double>(cost.bytes) * factor)};
}

}  // namespace flowdisk
