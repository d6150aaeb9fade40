// The reports that still apply to a map, as a graph of servers and broken links.
#pragma once

#include <map>
#include <span>
#include <vector>

#include "placement/neighborhood.h"
#include "protocol/membership.pb.h"

namespace flowdisk {

/// Refers to its map and reports, which must outlive it.
class PoolEvidence {
 public:
  struct Link {
    ServerId reporter = 0;
    const pb::BrokenLink* details = nullptr;

    ServerId get_neighbor() const { return details->server(); }
    bool is_lossy() const { return details->fault() == pb::BrokenLink::DROPS_LARGE_PACKETS; }
  };

  /// Ignores obsolete reports and links. A server's first report counts.
  PoolEvidence(const pb::ClusterMap& map, const Neighborhood& neighborhood,
               std::span<const pb::MembershipReport* const> reports);

  const pb::ClusterMap& get_map() const { return map_; }
  const Neighborhood& get_neighborhood() const { return neighborhood_; }
  ServerId get_server_count() const { return reports_.size(); }
  /// Returns null without a report.
  const pb::MembershipReport* find_report(ServerId server) const { return reports_[server]; }
  /// Returns an empty report for a server that has none.
  const pb::MembershipReport& get_report(ServerId server) const {
    return reports_[server] != nullptr ? *reports_[server]
                                       : pb::MembershipReport::default_instance();
  }
  bool is_up(ServerId server) const { return map_.servers(static_cast<int>(server)).is_up(); }
  /// Returns true for a server that is down and offers to join.
  bool is_candidate(ServerId server) const {
    return !is_up(server) && get_report(server).has_join();
  }

  /// In the order of the reporters.
  const std::vector<Link>& get_links() const { return links_; }
  /// These two hold if either server reports it. A silent link is broken too.
  bool is_broken(ServerId first, ServerId second) const {
    return is_silent_by_pair_.contains(std::minmax(first, second));
  }
  bool is_silent(ServerId first, ServerId second) const;
  /// Returns true for a link between servers that are up, and that the map keeps in separate
  /// groups.
  bool is_recorded_partition(ServerId first, ServerId second) const;
  /// Returns true if `server` has a report, or a reporter receives its heartbeats or its replies.
  bool is_heard(ServerId server) const;
  /// Returns true if a reporter's hosts reach `server`.
  bool is_reached_by_hosts(ServerId server) const;

 private:
  const pb::ClusterMap& map_;
  const Neighborhood& neighborhood_;
  std::vector<const pb::MembershipReport*> reports_;
  std::vector<Link> links_;
  /// Has every broken link, with the lower server first.
  std::map<std::pair<ServerId, ServerId>, bool> is_silent_by_pair_;
  std::vector<bool> is_heard_;
  std::vector<bool> is_reached_by_hosts_;
};

/// Returns a weight for each server of the map. Each machine has one vote, which its voters share.
std::vector<int64_t> weigh_votes(std::span<const std::vector<ServerId>> machines,
                                 const std::vector<bool>& is_voter);

/// Returns true if `suspects` may be the side of a partition that should stay: they have as many
/// votes as the other servers that are up, or a copy of every group.
bool is_contested(const pb::ClusterMap& map, std::span<const ServerId> suspects);

}  // namespace flowdisk
