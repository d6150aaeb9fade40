// Distinguishes a bottleneck's queue from jitter and pauses, which do not fall with the rate.
#pragma once

#include <optional>

#include "base/types.h"

namespace flowdisk {

/// A long delay that lasts confirms a bottleneck. One that follows a rise of the rate, or that
/// keeps growing, confirms it at once but only briefly. A short queue proves nothing, so every
/// confirmation expires, and the limiter then lets the queue grow until it is confirmed again.
class BottleneckDetector {
 public:
  struct Observation {
    Duration delay{};
    bool is_rate_rising = false;
    /// The network recently carried nearly the device's rate, so it needs a longer delay as proof.
    bool is_at_device_rate = false;
    bool is_limiting = false;
  };

  static constexpr Duration kLongDelay = 10ms;

  void record_observation(Time now, const Observation& observation);
  bool is_confirmed(Time now) const { return now < confirmation_expiry_; }

 private:
  /// A run of observations above `kLongDelay`.
  struct LongQueue {
    Time start_time;
    Duration highest_delay;
    int growth_count = 0;
  };

  std::optional<LongQueue> long_queue_;
  /// The latest time at which the delay was too short to count as lasting proof.
  std::optional<Time> short_delay_time_;
  Time rise_expiry_{};
  Time confirmation_expiry_{};
};

}  // namespace flowdisk
