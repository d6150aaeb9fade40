// Decides how ready this server is to join, from what only it knows: its delays, device and speed.
#pragma once

#include <optional>

#include "protocol/membership.pb.h"
#include "server/health/device_probation.h"
#include "server/health/speed_monitor.h"
#include "server/membership/overload_guard.h"
#include "server/membership/return_schedule.h"

namespace flowdisk {

class JoinPolicy {
 public:
  JoinPolicy(const ServerContext& context, PeerMonitor& monitor, const SpeedMonitor& speed)
      : context_(context), monitor_(monitor), speed_(speed) {}

  /// Follows this server's state in the map. Precedes the other calls of each review.
  void update_state();
  /// Sets `join`, unless this server is up or unfit. Requires the links in `report`.
  void add_offer(pb::MembershipReport& report);
  /// For a server that is up, like the next function.
  bool has_outlasted_evictions() const;
  /// Requests the next step of a slow server's leave or return. Requires `slowness` in `report`.
  void add_leave_request(pb::MembershipReport& report) const;

 private:
  std::optional<pb::JoinOffer::Readiness> choose_readiness(
      const pb::MembershipReport& report) const;
  std::optional<pb::JoinOffer::Readiness> choose_needed_readiness(
      const pb::MembershipReport& report) const;
  /// Returns the quarters of its groups to which this server, which is out on leave, returns.
  uint32_t choose_served_quarters() const;
  bool has_outlasted_departure() const;
  Duration choose_leave_timeout() const;
  bool has_waited() const;
  bool has_healthy_device() const;
  /// Returns true if a peer still hears the process that the map names for this server.
  bool is_duplicate() const;
  /// Returns true if a group can serve no write without this server, not even through a merge.
  bool is_indispensable() const;
  /// Returns true if this server has looked slow since its latest probation began.
  bool needs_probation() const { return probation_time_ <= speed_.get_slow_time(); }
  bool has_regained_speed() const;
  /// Returns true if a member lacks the room to complete its copy of one of this server's groups.
  bool has_full_substitute() const;

  const ServerContext context_;
  PeerMonitor& monitor_;
  const SpeedMonitor& speed_;
  const Time start_time_ = context_.loop.now();
  DeviceProbation probation_{context_, monitor_};
  ReturnSchedule return_schedule_{context_, speed_};
  OverloadGuard overload_guard_{context_, monitor_, speed_};
  Time probation_time_ = Time::min();
  Time refusal_log_time_ = Time::min();
  bool was_duplicate_ = false;
  std::optional<bool> was_up_;
  /// When this process last went up or down.
  Time state_change_time_ = context_.loop.now();
  /// The same, or when it was last down with a problem.
  Time stable_since_ = context_.loop.now();
};

}  // namespace flowdisk
