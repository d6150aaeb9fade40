// Commits what `plan_membership` decides, while this server is the root of its tree.
#pragma once

#include <optional>

#include "protocol/frame.h"
#include "server/membership/leave_clock.h"
#include "server/membership/membership_planner.h"
#include "server/membership/report_exchange.h"
#include "server/membership/report_relay.h"

namespace flowdisk {

inline double get_reserved_units(const ServerLoad& load) {
  return load.reserved_permille / 1000.0 * load.capacity_units;
}

class Committer {
 public:
  Committer(const ServerContext& context, MetadataStore& metadata, const PeerMonitor& monitor,
            const ServerTree& tree, const ReportRelay& relay)
      : context_(context),
        monitor_(monitor),
        tree_(tree),
        relay_(relay),
        exchange_(context, metadata, [this] { request_review(); }) {}

  /// Needed at least once per round of heartbeats.
  void request_review() { review_timer_.start_no_later_than(earliest_review_time_); }
  /// Returns false from when a read of the map is overdue until etcd answers again.
  bool reaches_etcd() const;

 private:
  void review();
  PoolReports collect_reports();
  /// Extrapolates `PoolReports::reserved_load` from this server and its neighbors.
  double estimate_reserved_load() const;
  /// Returns true if the map's positions and leave times must be updated, even without a change.
  bool is_refresh_due() const;
  /// Release 0.2.1 commits its own changes, but leaves its eviction to its peers.
  void add_reports_of_previous_release(std::vector<pb::MembershipReport>& reports) const;
  std::optional<pb::ClusterMap> compute_next_map();

  const ServerContext context_;
  const PeerMonitor& monitor_;
  const ServerTree& tree_;
  const ReportRelay& relay_;
  ReportExchange exchange_;
  LeaveClock leave_clock_;
  bool is_proposing_ = false;
  /// Of the first proposal since etcd last confirmed the map.
  Time request_time_ = Time::min();
  Duration read_latency_{};
  /// The end of the latest proposal.
  Time proposal_time_ = context_.loop.now();
  Time refresh_time_ = context_.loop.now();
  /// Since when a promotion has waited.
  std::optional<Time> promotion_time_;
  Time earliest_review_time_;
  Timer review_timer_{context_.loop, [this] { review(); }};
};

}  // namespace flowdisk
