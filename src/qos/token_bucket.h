#pragma once

#include <algorithm>
#include <utility>

#include "base/types.h"

namespace flowdisk {

/// Starts full. The caller supplies the rate and the bounds, which may change between calls.
class TokenBucket {
 public:
  /// Adds `rate` tokens per second since the previous call, up to `max_tokens`.
  void refill(Time now, double rate, double max_tokens) {
    const double seconds = to_seconds(now - std::exchange(refill_time_, now));
    tokens_ = std::min(tokens_ + rate * seconds, max_tokens);
  }
  /// First forgives the debt beyond `max_debt`.
  void charge(double tokens, double max_debt) { tokens_ = std::max(tokens_, -max_debt) - tokens; }
  /// Negative for a debt.
  double get_tokens() const { return tokens_; }

 private:
  double tokens_ = std::numeric_limits<double>::infinity();
  Time refill_time_{};
};

}  // namespace flowdisk
