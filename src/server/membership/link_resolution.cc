#include "server/membership/link_resolution.h"

#include <absl/functional/function_ref.h>
#include <fmt/format.h>

#include <algorithm>
#include <numeric>
#include <ranges>
#include <set>
#include <tuple>

#include "placement/machines.h"
#include "placement/merge.h"
#include "server/membership/admission.h"

namespace flowdisk {
namespace {

using Link = PoolEvidence::Link;
/// Indexed by server.
using ServerSet = std::vector<bool>;

/// Bounds the maps that one decision computes.
constexpr size_t kMaxSideCount = 4;
/// What a group is worth to one host. A guest can do little without writes, and a merge that has
/// yet to start may find a disputed sector.
constexpr int64_t kReadOnlyValue = 1;
constexpr int64_t kMergeValue = 3;
constexpr int64_t kServedValue = 4;

ServerSet list_up_servers(const PoolEvidence& evidence) {
  ServerSet is_up;
  std::ranges::transform(evidence.get_map().servers(), std::back_inserter(is_up),
                         &pb::ServerEntry::is_up);
  return is_up;
}

std::string describe_eviction(const PoolEvidence& evidence, ServerId server) {
  const Link* accusation = nullptr;
  for (const Link& link : evidence.get_links()) {
    if (link.is_lossy() && (link.reporter == server || link.get_neighbor() == server)) {
      return std::string(kLargePacketProblem);
    }
    if (accusation == nullptr && link.get_neighbor() == server && evidence.is_up(link.reporter)) {
      accusation = &link;
    }
  }
  if (accusation == nullptr) {
    return "cannot reach most servers";
  }
  return fmt::format(
      "{} {}",
      accusation->details->fault() == pb::BrokenLink::ONE_WAY ? "cannot reach" : "does not answer",
      evidence.get_map().servers(static_cast<int>(accusation->reporter)).name());
}

bool reaches_most_hosts(const pb::MembershipReport& report) {
  return 2 * report.hosts().reached_count() > report.hosts().connected_count();
}

/// Compares the maps that the reports allow.
class OutcomeSelector {
 public:
  explicit OutcomeSelector(const PoolEvidence& evidence)
      : evidence_(evidence),
        is_up_(list_up_servers(evidence)),
        vote_weights_(weigh_votes(list_machines(evidence.get_map()), is_up_)),
        is_absent_(is_up_.size()),
        host_counts_(is_up_.size()) {
    std::ranges::copy_if(evidence.get_links(), std::back_inserter(links_),
                         [&](const Link& link) { return is_up_[link.reporter]; });
    std::vector<Link> recorded_links;
    for (const Link& link : links_) {
      const ServerId server = link.get_neighbor();
      const bool is_recorded = evidence.is_recorded_partition(link.reporter, server);
      if (!evidence.is_heard(server) && !(is_recorded && evidence.is_reached_by_hosts(server))) {
        is_absent_[server] = true;
      }
      (is_recorded ? recorded_links : disputed_links_).push_back(link);
    }
    count_hosts();
    std::ranges::copy_if(
        recorded_links, std::back_inserter(disputed_links_), [&](const Link& link) {
          return host_counts_[link.get_neighbor()] == 0 || host_counts_[link.reporter] == 0;
        });
  }

  std::optional<MembershipChange> select_change() {
    const int64_t present_value = evaluate_map(evidence_.get_map());
    // An eviction that resolves a dispute wins a tie with the present map. No other change does.
    best_rank_ = {present_value, 0, 0};
    consider_sides(disputed_links_, /*wins_ties=*/true);
    if (best_change_ ||
        present_value == kServedValue * max_host_count_ * evidence_.get_map().groups_size()) {
      return best_change_ ? best_change_ : admit_across_absent_servers();
    }
    if (links_.size() > disputed_links_.size()) {
      consider_sides(links_, /*wins_ties=*/false);
    }
    consider_joins_across_partition();
    return best_change_ ? best_change_ : admit_across_absent_servers();
  }

 private:
  /// A server that has not surveyed its hosts counts as reaching as many as any other, unless most
  /// hosts have told a neighbor that they have no route to it.
  void count_hosts() {
    bool has_hosts = false;
    for (ServerId server = 0; server < is_up_.size(); ++server) {
      const pb::HostCounts& hosts = evidence_.get_report(server).hosts();
      has_hosts |= hosts.connected_count() > 0;
      max_host_count_ = std::max<int64_t>(max_host_count_, hosts.reached_count());
    }
    for (ServerId server = 0; server < is_up_.size(); ++server) {
      const pb::MembershipReport& report = evidence_.get_report(server);
      host_counts_[server] = is_absent_[server]                ? 0
                             : has_hosts && report.has_hosts() ? report.hosts().reached_count()
                                                               : max_host_count_;
    }
    for (const Link& link : links_) {
      const ServerId server = link.get_neighbor();
      if (!evidence_.get_report(server).has_hosts() && !evidence_.is_reached_by_hosts(server) &&
          reaches_most_hosts(evidence_.get_report(link.reporter))) {
        host_counts_[server] = 0;
      }
    }
  }

  int64_t evaluate_group(const pb::ClusterMap& map, const pb::Group& group) const {
    std::vector<ServerId> servers;
    int64_t value = 0;
    if (has_live_data(map, group)) {
      std::ranges::transform(group.members(), std::back_inserter(servers), &pb::Member::server);
      value = servers.size() >= 2 ? kServedValue : kReadOnlyValue;
    } else if (can_start_merge(map, group)) {
      servers = plan_merge(map, group).value();
      value = kMergeValue;
    }
    int64_t host_count = max_host_count_;
    for (const ServerId server : servers) {
      const auto is_silent = [&](ServerId other) { return evidence_.is_silent(server, other); };
      host_count =
          std::ranges::any_of(servers, is_silent) ? 0 : std::min(host_count, host_counts_[server]);
    }
    return value * host_count;
  }

  int64_t evaluate_map(const pb::ClusterMap& map) const {
    int64_t value = 0;
    for (const pb::Group& group : map.groups()) {
      value += evaluate_group(map, group);
    }
    return value;
  }

  /// Returns the servers of `is_allowed` to which working links lead from `seed`.
  ServerSet find_component(ServerId seed, const ServerSet& is_allowed,
                           absl::FunctionRef<bool(ServerId, ServerId)> is_broken) const {
    ServerSet component(is_allowed.size());
    component[seed] = true;
    for (std::vector<ServerId> pending{seed}; !pending.empty();) {
      const ServerId server = pending.back();
      pending.pop_back();
      for (const ServerId other : evidence_.get_neighborhood().list_neighbors(server)) {
        if (is_allowed[other] && !component[other] && !is_broken(server, other)) {
          component[other] = true;
          pending.push_back(other);
        }
      }
    }
    return component;
  }

  /// Returns a large set of connected servers that has `seed` and none of `links`.
  ServerSet find_side(ServerId seed, std::span<const Link> links) const {
    std::set<std::pair<ServerId, ServerId>> pairs;
    for (const Link& link : links) {
      pairs.emplace(link.reporter, link.get_neighbor());
      pairs.emplace(link.get_neighbor(), link.reporter);
    }
    ServerSet side = is_up_;
    for (ServerId server = 0; server < side.size(); ++server) {
      side[server] = side[server] && !is_absent_[server] && !pairs.contains({seed, server});
    }
    while (true) {
      side = find_component(seed, side, [&](ServerId first, ServerId second) {
        return pairs.contains({first, second});
      });
      std::vector<int> link_counts(side.size());
      for (const auto& [first, second] : pairs) {
        link_counts[first] += side[first] && side[second] ? 1 : 0;
      }
      const auto get_rank = [&](ServerId server) {
        return std::tuple(link_counts[server], -host_counts_[server], server);
      };
      const ServerId worst =
          std::ranges::max(std::views::iota(ServerId{0}, ServerId(side.size())), {}, get_rank);
      if (link_counts[worst] == 0) {
        return side;
      }
      side[worst] = false;
    }
  }

  /// Lists the ends of `links` that can run the pool, the most promising one first. A server that
  /// hears a neighbor but gets no reply from it is more likely at fault than that neighbor.
  std::vector<ServerId> list_seeds(std::span<const Link> links) const {
    std::map<ServerId, int> fault_counts;
    for (const Link& link : links) {
      const bool is_own_fault =
          link.details->fault() == pb::BrokenLink::SILENT && link.details->sends_heartbeats();
      fault_counts[link.reporter] += is_own_fault ? 2 : 1;
      if (is_own_fault || evidence_.find_report(link.get_neighbor()) != nullptr) {
        ++fault_counts[link.get_neighbor()];
      }
    }
    std::vector<ServerId> seeds;
    std::ranges::copy(std::views::keys(fault_counts), std::back_inserter(seeds));
    std::erase_if(seeds, [&](ServerId server) { return host_counts_[server] == 0; });
    std::ranges::sort(seeds, {}, [&](ServerId server) {
      return std::tuple(-host_counts_[server], fault_counts.at(server), server);
    });
    return seeds;
  }

  void consider_sides(std::span<const Link> links, bool wins_ties) {
    std::vector<ServerSet> sides;
    for (const ServerId seed : list_seeds(links)) {
      if (sides.size() == kMaxSideCount ||
          std::ranges::any_of(sides, [&](const ServerSet& side) { return side[seed]; })) {
        continue;
      }
      const ServerSet& side = sides.emplace_back(find_side(seed, links));
      std::vector<Eviction> evictions;
      int64_t vote_weight = 0;
      for (ServerId server = 0; server < side.size(); ++server) {
        if (side[server]) {
          vote_weight += vote_weights_[server];
        } else if (is_up_[server]) {
          evictions.push_back({server, describe_eviction(evidence_, server)});
        }
      }
      consider_change(admit_candidates(evidence_, std::move(evictions)), wins_ties, vote_weight);
    }
  }

  /// The needed candidates that reach each other join together, so that they can form groups.
  void consider_joins_across_partition() {
    ServerSet is_running(is_up_.size());
    for (ServerId server = 0; server < is_up_.size(); ++server) {
      is_running[server] = is_up_[server] || evidence_.is_candidate(server);
    }
    MembershipChange change = admit_candidates(evidence_, {});
    const size_t join_count = change.joins.size();
    for (JoinRequest& request : list_blocked_joins(pb::JoinOffer::NEEDED)) {
      const ServerSet component = find_component(
          request.server, is_running, std::bind_front(&PoolEvidence::is_broken, &evidence_));
      for (ServerId server = 0; server < is_up_.size(); ++server) {
        if (is_up_[server] && (!component[server] || evidence_.is_broken(request.server, server))) {
          request.unreachable_servers.push_back(server);
        }
      }
      change.joins.push_back(std::move(request));
    }
    if (change.joins.size() > join_count) {
      consider_change(std::move(change), /*wins_ties=*/false, 0);
    }
  }

  /// A candidate evicts nobody, because servers that have no broken link publish no report. It
  /// joins instead, which makes them report if they run.
  std::optional<MembershipChange> admit_across_absent_servers() const {
    MembershipChange change{.joins = list_blocked_joins(pb::JoinOffer::OVERDUE)};
    for (const Link& link : evidence_.get_links()) {
      if (evidence_.is_heard(link.get_neighbor()) ||
          evidence_.is_reached_by_hosts(link.get_neighbor())) {
        std::erase_if(change.joins,
                      [&](const JoinRequest& request) { return request.server == link.reporter; });
      }
    }
    return change.joins.empty() ? std::nullopt : std::optional(std::move(change));
  }

  /// Lists the candidates that have a broken link and at least that `readiness`.
  std::vector<JoinRequest> list_blocked_joins(pb::JoinOffer::Readiness readiness) const {
    std::vector<JoinRequest> requests;
    for (ServerId server = 0; server < is_up_.size(); ++server) {
      const pb::MembershipReport& report = evidence_.get_report(server);
      if (evidence_.is_candidate(server) && report.join().readiness() >= readiness &&
          std::ranges::count(evidence_.get_links(), server, &Link::reporter) > 0 &&
          check_join(evidence_.get_map(), decode_join_request(report))) {
        requests.push_back(decode_join_request(report));
      }
    }
    return requests;
  }

  void consider_change(MembershipChange change, bool wins_ties, int64_t vote_weight) {
    const int64_t value = evaluate_map(change_membership(evidence_.get_map(), change));
    if (const std::tuple rank(value, wins_ties ? 1 : -1, vote_weight); rank > best_rank_) {
      best_rank_ = rank;
      best_change_ = std::move(change);
    }
  }

  const PoolEvidence& evidence_;
  const ServerSet is_up_;
  const std::vector<int64_t> vote_weights_;
  /// Those that servers that are up report.
  std::vector<Link> links_;
  /// Without those that the map has recorded, while hosts reach both ends.
  std::vector<Link> disputed_links_;
  /// The servers that have a broken link and show no sign of running.
  ServerSet is_absent_;
  std::vector<int64_t> host_counts_;
  int64_t max_host_count_ = 1;
  std::tuple<int64_t, int, int64_t> best_rank_;
  std::optional<MembershipChange> best_change_;
};

}  // namespace

std::vector<Eviction> list_outvoted_servers(const PoolEvidence& evidence) {
  // By suspect.
  std::map<ServerId, std::vector<Link>> accusations;
  for (const Link& link : evidence.get_links()) {
    if (evidence.is_up(link.reporter) && !link.is_lossy() &&
        !evidence.is_recorded_partition(link.reporter, link.get_neighbor())) {
      accusations[link.get_neighbor()].push_back(link);
    }
  }
  if (accusations.empty()) {
    return {};
  }
  std::vector<ServerId> suspects;
  std::ranges::copy(std::views::keys(accusations), std::back_inserter(suspects));
  const bool needs_hosts = is_contested(evidence.get_map(), suspects);
  const auto machines = list_machines(evidence.get_map());
  std::vector<Eviction> evictions;
  for (const auto& [suspect, links] : accusations) {
    ServerSet is_near = list_up_servers(evidence);
    for (ServerId server = 0; server < is_near.size(); ++server) {
      is_near[server] =
          is_near[server] &&
          (server == suspect || evidence.get_neighborhood().are_neighbors(server, suspect));
    }
    const std::vector<int64_t> weights = weigh_votes(machines, is_near);
    const int64_t total_weight = std::reduce(weights.begin(), weights.end());
    int64_t voter_weight = total_weight;
    for (const ServerId server : suspects) {
      voter_weight -= weights[server];
    }
    int64_t vote_weight = 0;
    for (const Link& link : links) {
      const bool has_won_contest = reaches_most_hosts(evidence.get_report(link.reporter)) &&
                                   !link.details->sends_heartbeats();
      if (!accusations.contains(link.reporter) && (!needs_hosts || has_won_contest)) {
        vote_weight += weights[link.reporter];
      }
    }
    if (2 * voter_weight >= total_weight && 2 * vote_weight > voter_weight) {
      evictions.push_back({suspect, describe_eviction(evidence, suspect)});
    }
  }
  return evictions;
}

std::optional<MembershipChange> resolve_broken_links(const PoolEvidence& evidence) {
  const auto is_unsettled = [&](const Link& link) {
    return evidence.is_up(link.reporter) && !evidence.get_report(link.reporter).is_settled();
  };
  if (evidence.get_links().empty() || std::ranges::any_of(evidence.get_links(), is_unsettled)) {
    return std::nullopt;
  }
  return OutcomeSelector(evidence).select_change();
}

}  // namespace flowdisk
