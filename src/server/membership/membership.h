// This server's part in changes of the map: it reports what it observes and requests, relays the
// reports of others, and commits while it is the root of the tree. See docs/membership.md.
#pragma once

#include "server/health/link_observer.h"
#include "server/membership/committer.h"
#include "server/membership/join_policy.h"
#include "server/membership/planned_stop.h"
#include "server/membership/status_relay.h"

namespace flowdisk {

class Membership {
 public:
  struct Callbacks {
    HostSurvey survey_hosts;
    /// Lists the groups whose synchronization has finished in their present state.
    Callback<std::vector<GroupId>()> list_finished_groups;
  };

  Membership(const ServerContext& context, Network& network, MetadataStore& metadata,
             PeerMonitor& monitor, const SpeedMonitor& speed, Callbacks callbacks);

  /// Schedules the next report.
  void request_review() { review_timer_.start_soon(); }
  void handle_map();
  /// See `PlannedStop::start`. This process does not join again.
  void prepare_stop(Task on_ready);
  /// After this server's own commit.
  void broadcast_map() { tree_.send_map(/*is_own_commit=*/true); }
  /// Handles a map, a report or statuses from another server.
  Result<> handle_message(ServerId sender, pb::PeerMessage& message);
  /// Returns an empty string unless a link drops large packets.
  std::string describe_problem() const;

 private:
  void review();
  pb::MembershipReport create_report();
  /// Returns true if etcd has answered recently, and since this server went down. Otherwise it
  /// would rejoin without any way to learn of revocations. Reads the map again when that is due.
  bool confirm_map();
  /// For a server that is up.
  void add_own_state(pb::MembershipReport& report);

  const ServerContext context_;
  PeerMonitor& monitor_;
  Callback<std::vector<GroupId>()> list_finished_groups_;
  LinkProber prober_;
  LinkObserver links_;
  JoinPolicy join_policy_;
  PlannedStop planned_stop_{context_};
  ServerTree tree_{context_, monitor_, prober_};
  ReportRelay relay_{context_, tree_, [this] { committer_.request_review(); }};
  StatusRelay statuses_{context_, monitor_, tree_};
  Committer committer_;
  /// The latest review at which the map had this server as up.
  Time up_time_ = Time::min();
  bool is_confirming_ = false;
  /// The latest review without a device problem.
  Time healthy_time_ = context_.loop.now();
  Timer review_timer_{context_.loop, [this] { review(); }};
};

}  // namespace flowdisk
