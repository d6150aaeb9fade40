// Decides how many of its groups a slow server serves. It keeps those that its speed allows. Its
// probes show little without load, so it takes back a quarter at a time, and gives up one if it is
// slow again. See journal/leaves-by-quarters.md.
#pragma once

#include "placement/leave.h"
#include "server/health/speed_monitor.h"

namespace flowdisk {

/// A server that has served all of its groups for this long has its evictions forgotten.
inline constexpr Duration kEvictionMemory = 120s;
/// Multiplies the delay of a slow server whose probes show no recovery. Its return is a trial.
inline constexpr int kTrialDelayFactor = 16;
/// A slower server adds little capacity, and one hot group can overload it.
inline constexpr double kMinServingSpeed = 0.25;

class ReturnSchedule {
 public:
  ReturnSchedule(const ServerContext& context, const SpeedMonitor& speed)
      : context_(context), speed_(speed) {}

  /// Follows this server's state in the map. Precedes the other calls of each review.
  void update_state();
  /// Returns true if this server has served its present groups for long enough without slowness.
  bool is_step_due() const;
  /// These two return the quarters of its groups that this server serves after its next step: while
  /// it is slow, and once it may return.
  uint32_t choose_fewer_quarters() const;
  uint32_t choose_more_quarters() const;
  /// Returns true if this server has kept up with its present groups for the time of a step.
  bool is_settled() const;
  /// See `pb::MembershipReport::relative_speed`.
  double estimate_relative_speed() const;

 private:
  /// Returns true if this server has recently been as punctual as its peers.
  bool has_headroom() const;

  const ServerContext context_;
  const SpeedMonitor& speed_;
  uint32_t served_quarters_ = 0;
  /// Of `served_quarters_`.
  Time change_time_ = context_.loop.now();
  /// The latest change took groups back from a leave.
  bool has_returned_ = false;
  /// How often this server has recently been slow again after such a change.
  int failure_count_ = 0;
};

}  // namespace flowdisk
