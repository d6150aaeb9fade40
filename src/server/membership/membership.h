// Decides when this server joins the pool and when it evicts another. Safety never depends on these
// decisions, only on the compare-and-swap that commits them.
#pragma once

#include <optional>
#include <vector>

#include "placement/map_transitions.h"
#include "placement/space_balance.h"
#include "server/health/device_probation.h"
#include "server/health/speed_monitor.h"

namespace flowdisk {

class Membership {
 public:
  Membership(const ServerContext& context, PeerMonitor& monitor, const SpeedMonitor& speed,
             HostSurvey survey_hosts);

  /// Schedules a decision.
  void request_review() { review_timer_.start_no_later_than(earliest_review_time_); }

 private:
  /// See `is_contested`.
  struct Contest {
    HostReach hosts;
    /// Grows only while etcd answers, because the other side cannot commit without it.
    Duration duration{};
    Time read_time;
  };

  void review();
  std::optional<pb::ClusterMap> compute_next_map();
  bool should_join() const;
  /// Returns true if a peer still hears the process that the map names for this server.
  bool is_duplicate() const;
  bool is_needed_by_a_group() const;
  /// Returns true if a group can serve no write without this server, not even through a merge.
  bool is_indispensable() const;
  /// Returns true if this server has looked slow since its latest probation began.
  bool needs_probation() const { return probation_time_ <= speed_.get_slow_time(); }
  bool has_regained_speed() const;
  /// Returns true if a member lacks the room to complete its copy of one of this server's groups.
  bool has_full_substitute() const;
  /// Indexed by server. Zero for a server that is down.
  std::vector<ServerSpace> list_spaces() const;
  /// Updates `servers_reached_by_hosts_`.
  void review_partition();
  /// Returns the peers that are up and reached by the hosts, but do not answer this server.
  std::vector<ServerId> list_partitioned_peers() const;
  /// Returns this server's `unreachable_servers` without those that are down or answer again.
  std::vector<ServerId> list_remaining_unreachable_servers() const;
  bool has_partition_shrunk() const;
  /// Returns true if `peer` serves other groups on the other side of a partition.
  bool is_serving_beyond_partition(ServerId peer) const;
  /// Omits those peers.
  PoolObservation observe_pool() const;
  /// Updates `contest_`. Returns true if it is time to check that etcd answers.
  bool review_contest();
  std::vector<Eviction> list_evictions() const;
  /// Lists the peers that are up, or none while one is silent or has a device problem.
  std::vector<ServerId> list_peers_if_all_healthy() const;
  /// Returns why `peer` is too slow, or an empty string.
  const std::string& get_slowness(ServerId peer) const;
  /// See `update_departure`.
  std::optional<pb::ClusterMap> compute_departure() const;
  /// Returns one server at most.
  std::vector<Eviction> choose_voluntary_eviction() const;
  bool should_refresh() const;
  std::optional<pb::ClusterMap> compute_refresh() const;

  const ServerContext context_;
  PeerMonitor& monitor_;
  const SpeedMonitor& speed_;
  const HostSurvey survey_hosts_;
  std::optional<Contest> contest_;
  /// Empty unless this server is partitioned from another, or is needed and may be.
  std::set<ServerId> servers_reached_by_hosts_;
  /// When this server last reached neither the hosts nor enough of its peers.
  Time isolation_time_ = Time::min();
  const Time start_time_ = context_.loop.now();
  DeviceProbation probation_{context_, monitor_};
  Time probation_time_ = Time::min();
  bool is_proposing_ = false;
  bool was_duplicate_ = false;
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
