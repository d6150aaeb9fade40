#include "server/health/failure_detection.h"

#include <fmt/format.h>

#include <algorithm>

#include "placement/machines.h"
#include "placement/merge.h"

namespace flowdisk {
namespace {

constexpr int kFailureTimeoutPerTimerDelay = 100;
/// Only traffic can show that a server no longer drops requests, and each trial stalls the hosts.
constexpr Duration kDroppedRequestMemory = 60s;
/// A suspicion that the other servers do not share leads to an eviction after this long. By then a
/// majority has evicted the observer, if it is the isolated one.
constexpr Duration kUnsharedSuspicionTimeout = 2s;
/// Longer than `kUnsharedSuspicionTimeout`, so that the hosts weigh more than the servers' votes.
constexpr Duration kHostRankDelay = 3s;
/// Within this time, a peer that gets replies but no heartbeats from the observer suspects it.
constexpr Duration kOneWayDelay = 4s;
/// Within this time, the peers evict an observer whose own network drops large packets.
constexpr Duration kLossyObserverDelay = 5s;
/// Devices that stall together usually share a cause, and recover together.
constexpr Duration kSharedStallTimeout = 3s;
constexpr std::string_view kLateRequestProblem = "a device request has been incomplete";

bool has_device_problem(const PeerObservation& peer) { return !peer.device.problem.empty(); }

/// A suspect that answers cannot send its suspicions.
bool is_voter(const PeerObservation& peer) { return peer.is_responsive && !peer.suspicion_age; }

/// A refused connection is no proof of an exit: a firewall may have sent the reset.
bool may_be_partitioned(const PeerObservation& peer) { return !is_voter(peer); }

/// Returns true if no group needs `server` to be available. Otherwise it might rejoin at once.
bool is_replaceable(const pb::ClusterMap& map, const PeerObservation& peer) {
  const Eviction eviction{peer.server};
  const pb::ClusterMap next = evict_servers(map, {&eviction, 1});
  // A late device request keeps a needed server of any release out while a merge starts.
  const bool stays_out = peer.awaits_merges || peer.device.problem.starts_with(kLateRequestProblem);
  return std::ranges::all_of(next.groups(), [&](const pb::Group& group) {
    return has_live_data(next, group) ? group.members_size() >= 2
                                      : stays_out && can_start_merge(next, group);
  });
}

/// Returns true if every group can serve reads without any of the peers that have a device problem,
/// and their stalls have lasted.
bool can_spare_faulty_devices(const pb::ClusterMap& map, const PoolObservation& observation) {
  std::vector<Eviction> evictions;
  for (const PeerObservation& peer : observation.peers) {
    if (has_device_problem(peer)) {
      if (peer.device.is_stuck && peer.problem_age < kSharedStallTimeout) {
        return false;
      }
      evictions.push_back({peer.server});
    }
  }
  const pb::ClusterMap next = evict_servers(map, evictions);
  return std::ranges::all_of(next.groups(),
                             [&](const pb::Group& group) { return has_live_data(next, group); });
}

/// Both sides of a partition may reach etcd. The side that serves more hosts commits first.
bool has_won_contest(const PoolObservation& observation, bool is_agreed) {
  const HostReach& hosts = observation.hosts;
  const int rank = hosts.has_most_hosts() ? 0 : hosts.reached_count > 0 ? 1 : 2;
  return !hosts.has_lost_all_hosts() &&
         observation.contest_time >=
             rank * kHostRankDelay + (is_agreed ? Duration{} : kUnsharedSuspicionTimeout);
}

/// Each machine has one vote, which its servers that are up share.
class VoteCounter {
 public:
  VoteCounter(const pb::ClusterMap& map, const PoolObservation& observation)
      : observation_(observation), weights_(map.servers_size()) {
    for (const std::vector<ServerId>& machine : list_machines(map)) {
      const auto up_count = std::ranges::count_if(
          machine, [&](ServerId server) { return map.servers(server).is_up(); });
      for (const ServerId server : machine) {
        weights_[server] = kMachineWeight / std::max<int64_t>(1, up_count);
      }
    }
  }

  template <typename Predicate>
  int64_t weigh_peers(Predicate is_counted) const {
    int64_t weight = 0;
    for (const PeerObservation& peer : observation_.peers) {
      weight += std::invoke(is_counted, peer) ? weights_[peer.server] : 0;
    }
    return weight;
  }

  template <typename Predicate>
  int64_t weigh_observer_and_peers(Predicate is_counted) const {
    return weights_[observation_.observer] + weigh_peers(is_counted);
  }

 private:
  /// The least common multiple of 1 to 36, so that a tie between such machines is exact.
  static constexpr int64_t kMachineWeight = 144'403'552'893'600;

  const PoolObservation& observation_;
  std::vector<int64_t> weights_;
};

}  // namespace

Duration compute_failure_timeout(Duration mean_timer_delay) {
  return std::min(kMaxFailureTimeout,
                  kMinFailureTimeout + kFailureTimeoutPerTimerDelay * mean_timer_delay);
}

DeviceDiagnosis diagnose_device(const DeviceObservation& observation) {
  const bool is_silent = std::min(observation.request_age, observation.silence_time) >
                         compute_failure_timeout(observation.mean_timer_delay);
  // On a device that completes other jobs, a job of several writes may only be slow.
  if (is_silent || observation.request_age > kMaxFailureTimeout) {
    return {
        fmt::format("{} for {:.1f} s", kLateRequestProblem, to_seconds(observation.request_age)),
        is_silent || !observation.completes_commits};
  }
  if (observation.time_since_drop && *observation.time_since_drop < kDroppedRequestMemory) {
    return {"the server dropped requests"};
  }
  if (observation.drops_large_messages) {
    return {std::string(kLargePacketProblem)};
  }
  return {};
}

bool can_start_merge(const pb::ClusterMap& map, const pb::Group& group) {
  const std::optional<std::vector<ServerId>> servers = plan_merge(map, group);
  return servers && servers->size() >= 2 && can_arbitrate(group, servers->front());
}

bool is_contested(const pb::ClusterMap& map, const PoolObservation& observation) {
  std::vector<ServerId> suspects;
  for (const PeerObservation& peer : observation.peers) {
    if (peer.suspicion_age) {
      suspects.push_back(peer.server);
    }
  }
  if (suspects.empty()) {
    return false;
  }
  const auto has_suspect_copy = [&](const pb::Group& group) {
    return std::ranges::any_of(group.members(), [&](const pb::Member& member) {
      return is_full_copy(member) && std::ranges::count(suspects, member.server()) > 0;
    });
  };
  const VoteCounter votes(map, observation);
  return votes.weigh_peers(may_be_partitioned) >= votes.weigh_observer_and_peers(is_voter) ||
         (suspects.size() >= 2 && std::ranges::all_of(map.groups(), has_suspect_copy));
}

std::vector<Eviction> choose_evictions(const pb::ClusterMap& map,
                                       const PoolObservation& observation) {
  const std::vector<PeerObservation>& peers = observation.peers;
  if (std::ranges::none_of(peers, [&](const PeerObservation& peer) {
        return peer.suspicion_age || has_device_problem(peer);
      })) {
    return {};
  }
  const VoteCounter votes(map, observation);
  const int64_t up_weight = votes.weigh_observer_and_peers([](const auto&) { return true; });
  const int64_t voter_weight = votes.weigh_observer_and_peers(is_voter);
  const bool has_quorum = 2 * voter_weight >= up_weight;
  // A stall that most devices share is cured only if the others have a copy of every group.
  const bool can_judge_devices =
      observation.oldest_job_age < kHealthyJobAge &&
      (2 * votes.weigh_peers(has_device_problem) < up_weight ||
       (!observation.has_device_problem && can_spare_faulty_devices(map, observation)));
  const bool has_contest = is_contested(map, observation);
  std::vector<Eviction> evictions;
  for (const PeerObservation& peer : peers) {
    if (!peer.suspicion_age) {
      if (can_judge_devices && has_device_problem(peer) &&
          (peer.device.is_stuck ||
           (!observation.is_network_suspect && is_replaceable(map, peer)))) {
        evictions.push_back({peer.server, peer.device.problem});
      }
      continue;
    }
    const int64_t vote_weight = votes.weigh_observer_and_peers([&](const PeerObservation& voter) {
      return is_voter(voter) && std::ranges::count(voter.suspects, peer.server) > 0;
    });
    const bool is_agreed = has_quorum && 2 * vote_weight > voter_weight;
    if ((!is_agreed && *peer.suspicion_age <= kUnsharedSuspicionTimeout) ||
        (has_contest && !has_won_contest(observation, is_agreed))) {
      continue;
    }
    // In a tie, a suspect that accepts the hosts' connections and opens its own commits first.
    if (2 * voter_weight == up_weight && !peer.is_responsive && peer.sends_heartbeats &&
        observation.hosts.reached_servers.contains(peer.server) &&
        observation.contest_time < kOneWayDelay) {
      continue;
    }
    // The peers still reach the observer, which is the one at fault.
    if (!has_quorum && peer.reaches_observer) {
      return {{observation.observer, "cannot reach most servers"}};
    }
    // A lost large message blocks the heartbeats on its connection, so the silence proves nothing.
    if (observation.awaits_large_echoes && *peer.suspicion_age < kLossyObserverDelay) {
      continue;
    }
    evictions.push_back(
        {peer.server, fmt::format("{} {}", peer.is_responsive ? "cannot reach" : "does not answer",
                                  map.servers(observation.observer).name())});
  }
  return evictions;
}

}  // namespace flowdisk
