// Describes this server's broken links, and asks the hosts whose fault they are.
#pragma once

#include <optional>
#include <vector>

#include "protocol/membership.pb.h"
#include "server/health/host_reach.h"
#include "server/health/link_prober.h"

namespace flowdisk {

class LinkObserver {
 public:
  LinkObserver(const ServerContext& context, const PeerMonitor& monitor, const LinkProber& prober,
               HostSurvey survey_hosts)
      : context_(context),
        monitor_(monitor),
        prober_(prober),
        survey_hosts_(std::move(survey_hosts)) {}

  /// Sets `broken_links`, `hosts`, `is_settled` and `reconnected_servers`. Called at least once per
  /// round of heartbeats.
  void observe_links(pb::MembershipReport& report);
  /// Returns true if a link is broken and no host answers, or that has just ended. The fault is
  /// then this server's own, and the report has no link.
  bool is_isolated() const { return context_.loop.now() < isolation_end_time_; }

 private:
  std::optional<pb::BrokenLink::Fault> find_fault(ServerId neighbor) const;
  /// A survey sends a large message to every host, so an ordinary crash starts none.
  bool needs_survey(const pb::MembershipReport& report) const;
  void add_host_counts(pb::MembershipReport& report);
  void add_reconnected_servers(pb::MembershipReport& report) const;

  const ServerContext context_;
  const PeerMonitor& monitor_;
  const LinkProber& prober_;
  const HostSurvey survey_hosts_;
  /// The neighbors with a broken link, ascending.
  std::vector<ServerId> broken_neighbors_;
  /// Those without `pb::BrokenLink::is_recorded`.
  std::vector<ServerId> unrecorded_neighbors_;
  /// When either list last gained a server.
  Time break_time_;
  Time settling_end_time_;
  std::optional<Time> survey_start_time_;
  Time isolation_end_time_ = Time::min();
};

}  // namespace flowdisk
