#include "server/health/link_observer.h"

#include <algorithm>

#include "placement/merge.h"
#include "placement/partition.h"
#include "server/membership/pool_evidence.h"

namespace flowdisk {
namespace {

/// The votes have evicted a failed server by then.
constexpr Duration kSurveyDelay = 2 * kPeerHeartbeatInterval;
/// A server that no host has answered for this long takes itself for isolated.
constexpr Duration kEchoTimeout = 1s;
/// At the end of an outage of the whole network, the connections return in any order.
constexpr Duration kReconnectionTime = 1500ms;
/// A lost large packet shows on a host's second path only with the next request for an echo. The
/// host then opens a forwarded route, and answers the request after that. A neighbor whose own
/// connections work takes about as long to find a one-way link.
constexpr Duration kLongSettlingTime = 2 * kLinkSettlingTime;

bool has_lossy_link(const pb::MembershipReport& report) {
  return std::ranges::count(report.broken_links(), pb::BrokenLink::DROPS_LARGE_PACKETS,
                            &pb::BrokenLink::fault) > 0;
}

}  // namespace

void LinkObserver::observe_links(pb::MembershipReport& report) {
  const Time now = context_.loop.now();
  std::vector<ServerId> neighbors;
  std::vector<ServerId> unrecorded_neighbors;
  for (const ServerId server : monitor_.list_up_neighbors()) {
    const std::optional<pb::BrokenLink::Fault> fault = find_fault(server);
    if (!fault) {
      continue;
    }
    neighbors.push_back(server);
    const pb::ServerEntry& entry = context_.maps.get_map().servers(server);
    const PeerState& peer = monitor_.get_peer(server);
    pb::BrokenLink& link = *report.add_broken_links();
    link.set_server(server);
    link.set_incarnation(entry.incarnation());
    link.set_eviction_count(entry.eviction_count());
    link.set_fault(*fault);
    link.set_is_recorded(
        context_.maps.is_up() &&
        are_partitioned(context_.maps.get_map(), context_.maps.get_own_id(), server));
    if (!link.is_recorded()) {
      unrecorded_neighbors.push_back(server);
    }
    link.set_sends_heartbeats(peer.heartbeat_incarnation == entry.incarnation() &&
                              !peer.has_exited &&
                              peer.heartbeat_time > now - 3 * kPeerHeartbeatInterval);
  }
  if (!std::ranges::includes(broken_neighbors_, neighbors) ||
      !std::ranges::includes(unrecorded_neighbors_, unrecorded_neighbors)) {
    break_time_ = now;
  }
  unrecorded_neighbors_ = std::move(unrecorded_neighbors);
  broken_neighbors_ = std::move(neighbors);
  if (broken_neighbors_.empty()) {
    survey_start_time_.reset();
  } else if (survey_start_time_ || needs_survey(report)) {
    add_host_counts(report);
  }
  if (is_isolated()) {
    report.clear_broken_links();
    settling_end_time_ = now + kLinkSettlingTime;
  } else if (!context_.maps.is_up()) {
    // The neighbors' links to this server break only a failure timeout after its join.
    settling_end_time_ = now + kMaxFailureTimeout + kLinkSettlingTime;
  }
  const bool awaits_routes =
      has_lossy_link(report) && report.hosts().reached_count() < report.hosts().connected_count();
  const bool awaits_neighbor =
      std::ranges::any_of(report.broken_links(), [](const pb::BrokenLink& link) {
        return link.fault() == pb::BrokenLink::SILENT && link.sends_heartbeats();
      });
  const Duration settling_time =
      awaits_routes || awaits_neighbor ? kLongSettlingTime : kLinkSettlingTime;
  report.set_is_settled(!report.broken_links().empty() &&
                        now >= std::max(settling_end_time_, break_time_ + settling_time));
  add_reconnected_servers(report);
}

std::optional<pb::BrokenLink::Fault> LinkObserver::find_fault(ServerId neighbor) const {
  const bool is_up = context_.maps.is_up();
  if (!is_up && context_.maps.get_own_entry().is_up()) {
    return std::nullopt;  // A restarted process joins whatever it reaches.
  }
  const bool is_responsive = monitor_.is_responsive(neighbor);
  if (is_up && monitor_.is_suspected(neighbor)) {
    return is_responsive ? pb::BrokenLink::ONE_WAY : pb::BrokenLink::SILENT;
  }
  // These links count as broken until they have worked.
  if (!is_responsive &&
      (!is_up || are_partitioned(context_.maps.get_map(), context_.maps.get_own_id(), neighbor))) {
    return pb::BrokenLink::SILENT;
  }
  // An evicted server that accepts no connection would be evicted again. The fault may be the
  // neighbor's, so a needed one joins anyway.
  if (!is_up && context_.maps.has_joined() &&
      monitor_.get_peer(neighbor).heartbeat_time < context_.loop.now() - kMaxFailureTimeout &&
      !is_needed_by_a_group(context_.maps.get_map(), context_.maps.get_own_id())) {
    return pb::BrokenLink::ONE_WAY;
  }
  return prober_.drops_large_packets(neighbor) ? std::optional(pb::BrokenLink::DROPS_LARGE_PACKETS)
                                               : std::nullopt;
}

bool LinkObserver::needs_survey(const pb::MembershipReport& report) const {
  return context_.loop.now() - break_time_ >= kSurveyDelay || has_lossy_link(report) ||
         (context_.maps.is_up() && is_contested(context_.maps.get_map(), broken_neighbors_));
}

void LinkObserver::add_host_counts(pb::MembershipReport& report) {
  const Time now = context_.loop.now();
  survey_start_time_ = std::max(survey_start_time_.value_or(now), break_time_);
  const HostReach hosts = survey_hosts_(*survey_start_time_);
  report.mutable_hosts()->set_connected_count(hosts.connected_count);
  report.mutable_hosts()->set_reached_count(hosts.reached_count);
  for (pb::BrokenLink& link : *report.mutable_broken_links()) {
    link.set_is_reached_by_hosts(hosts.reached_servers.contains(link.server()));
  }
  if (hosts.has_lost_all_hosts() && now - *survey_start_time_ > kEchoTimeout) {
    isolation_end_time_ = now + kReconnectionTime;
  }
}

void LinkObserver::add_reconnected_servers(pb::MembershipReport& report) const {
  if (!context_.maps.is_up()) {
    return;
  }
  const pb::ClusterMap& map = context_.maps.get_map();
  const ServerId own_id = context_.maps.get_own_id();
  // A neighbor that still suspects this server would vote against it at once.
  const auto is_reconnected = [&](ServerId server) {
    const PeerState& peer = monitor_.get_peer(server);
    return peer.heartbeat_time > context_.loop.now() - kMinFailureTimeout &&
           std::ranges::count(peer.suspects, own_id) == 0 &&
           std::ranges::count(broken_neighbors_, server) == 0;
  };
  bool is_partition_over = true;
  std::vector<ServerId> distant_servers;
  for (const ServerId server : context_.maps.get_own_entry().unreachable_servers()) {
    const bool is_up = std::cmp_less(server, map.servers_size()) && map.servers(server).is_up();
    if (is_up && !monitor_.get_neighborhood().are_neighbors(own_id, server)) {
      distant_servers.push_back(server);
    } else if (!is_up || is_reconnected(server)) {
      report.add_reconnected_servers(server);
    } else {
      is_partition_over = false;
    }
  }
  if (is_partition_over) {
    report.mutable_reconnected_servers()->Add(distant_servers.begin(), distant_servers.end());
  }
}

}  // namespace flowdisk
