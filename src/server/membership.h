// Decides when this server joins the pool and when it evicts another. Safety never depends on these
// decisions, only on the compare-and-swap that commits them.
#pragma once

#include <optional>
#include <vector>

#include "placement/map_transitions.h"
#include "placement/space_balance.h"
#include "server/device_probation.h"
#include "server/speed_monitor.h"

namespace flowdisk {

class Membership {
 public:
  /// `recovered_position` is the store's durable position before this process wrote to it.
  Membership(const ServerContext& context, PeerMonitor& monitor, const SpeedMonitor& speed,
             uint64_t recovered_position);

  /// Schedules a decision.
  void request_review() { review_timer_.start_no_later_than(earliest_review_time_); }

 private:
  void review();
  std::optional<pb::ClusterMap> compute_next_map();
  bool should_join() const;
  bool is_needed_by_a_group() const;
  /// Returns true if this server has looked slow since its latest probation began.
  bool needs_probation() const { return probation_time_ <= speed_.get_slow_time(); }
  bool has_regained_speed() const;
  /// Returns true if a member lacks the room to complete its copy of one of this server's groups.
  bool has_full_substitute() const;
  /// Indexed by server. Zero for a server that is down.
  std::vector<ServerSpace> list_spaces() const;
  std::vector<Eviction> list_evictions() const;
  /// Returns one server at most.
  std::vector<Eviction> choose_voluntary_eviction() const;
  bool should_refresh() const;
  std::optional<pb::ClusterMap> compute_refresh() const;

  const ServerContext context_;
  PeerMonitor& monitor_;
  const SpeedMonitor& speed_;
  const uint64_t recovered_position_;
  const Time start_time_ = context_.loop.now();
  DeviceProbation probation_{context_, monitor_};
  Time probation_time_ = Time::min();
  bool is_proposing_ = false;
  std::optional<bool> was_up_;
  /// When this process last went up or down.
  Time state_change_time_ = context_.loop.now();
  /// The same, or when it was last down with a problem.
  Time stable_since_ = context_.loop.now();
  Time refresh_time_ = context_.loop.now();
  Time earliest_review_time_;
  Timer review_timer_{context_.loop, [this] { review(); }};
  Lifetime lifetime_;
};

}  // namespace flowdisk
