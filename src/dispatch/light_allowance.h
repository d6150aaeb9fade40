// Tells a nearly idle disk from a greedy one.
#pragma once

#include <bit>

#include "protocol/frame.h"
#include "qos/decaying_sum.h"
#include "qos/rate_budget.h"
#include "qos/token_bucket.h"

namespace flowdisk {

/// A disk earns its allowance only while it has no request. A greedy disk therefore does not become
/// light by being served slowly.
class LightAllowance {
 public:
  /// `was_limited` is true if the request has waited for the disk's limit, which is no idle time.
  void add_request(Time now, uint64_t units, bool was_limited) {
    bucket_.refill(now, queued_units_ == 0 && !was_limited ? kUnitsPerSecond : 0, kBurstUnits);
    bucket_.charge(static_cast<double>(units), kBurstUnits);
    usage_.add(now, static_cast<double>(units));
    queued_units_ += std::max(units, kMinRequestUnits);
  }
  void remove_request(Time now, uint64_t units) {
    bucket_.refill(now, 0, kBurstUnits);
    queued_units_ -= std::max(units, kMinRequestUnits);
  }
  void set_blocked_requests(size_t request_count, uint64_t units) {
    blocked_units_ = std::max(units, request_count * kMinRequestUnits);
  }

  bool is_light() const {
    return bucket_.get_tokens() >= 0 && queued_units_ + blocked_units_ <= kMaxQueuedUnits;
  }
  /// See `RequestHints::usage_level`.
  uint8_t get_usage_level(Time now) const {
    return std::min<int>(kMaxUsageLevel,
                         std::bit_width(static_cast<uint64_t>(usage_.get_rate(now))));
  }

 private:
  /// Each node bounds the sum over the light disks, so this rate only has to exclude greedy ones.
  static constexpr double kUnitsPerSecond = 100;
  /// A large request leaves the disk light for the following ones.
  static constexpr double kBurstUnits = 2 * count_units(kMiB);
  /// Every disk of a storm starts with its whole burst. A queue of eight fragments or requests
  /// excludes it at once.
  static constexpr uint64_t kMinRequestUnits = count_units(kMaxFragmentBytes);
  static constexpr uint64_t kMaxQueuedUnits = 8 * kMinRequestUnits;

  TokenBucket bucket_;
  DecayingSum usage_{kPolicyWindow};
  uint64_t queued_units_ = 0;
  uint64_t blocked_units_ = 0;
};

}  // namespace flowdisk
