#include "server/failure_detection.h"

#include <fmt/format.h>

#include <algorithm>

#include "placement/machines.h"

namespace flowdisk {
namespace {

constexpr int kFailureTimeoutPerTimerDelay = 100;
/// Only traffic can show that a server no longer drops requests, and each trial stalls the hosts.
constexpr Duration kDroppedRequestMemory = 60s;
/// A suspicion that the other servers do not share leads to an eviction after this long. By then a
/// majority has evicted the observer, if it is the isolated one.
constexpr Duration kUnsharedSuspicionTimeout = 2s;

/// Returns true if every group is available without `server`. Otherwise it might rejoin at once.
bool is_replaceable(const pb::ClusterMap& map, ServerId server) {
  const Eviction eviction{server};
  return summarize_groups(evict_servers(map, {&eviction, 1})).unavailable_count == 0;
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
  // On a device that completes other jobs, a job of several writes may only be slow.
  if (observation.request_age > kMaxFailureTimeout ||
      std::min(observation.request_age, observation.silence_time) >
          compute_failure_timeout(observation.mean_timer_delay)) {
    return {fmt::format("a device request has been incomplete for {:.1f} s",
                        to_seconds(observation.request_age)),
            true};
  }
  if (observation.time_since_drop && *observation.time_since_drop < kDroppedRequestMemory) {
    return {"the server dropped requests"};
  }
  if (observation.drops_large_messages) {
    return {"its networks pass heartbeats but drop large packets; check the MTU"};
  }
  return {};
}

std::vector<Eviction> choose_evictions(const pb::ClusterMap& map,
                                       const PoolObservation& observation) {
  const std::vector<PeerObservation>& peers = observation.peers;
  const auto has_device_problem = [](const PeerObservation& peer) {
    return !peer.device.problem.empty();
  };
  if (std::ranges::none_of(peers, [&](const PeerObservation& peer) {
        return peer.suspicion_age || has_device_problem(peer);
      })) {
    return {};
  }
  const VoteCounter votes(map, observation);
  const int64_t up_weight = votes.weigh_observer_and_peers([](const auto&) { return true; });
  const int64_t voter_weight = votes.weigh_observer_and_peers(&PeerObservation::is_responsive);
  const bool has_quorum = 2 * voter_weight >= up_weight;
  // A stall that most devices share is not cured by evicting some of them.
  const bool can_judge_devices = observation.oldest_job_age < kHealthyJobAge &&
                                 2 * votes.weigh_peers(has_device_problem) < up_weight;
  std::vector<Eviction> evictions;
  for (const PeerObservation& peer : peers) {
    if (!peer.suspicion_age) {
      if (can_judge_devices && has_device_problem(peer) &&
          (peer.device.is_stuck || is_replaceable(map, peer.server))) {
        evictions.push_back({peer.server, peer.device.problem});
      }
      continue;
    }
    const int64_t vote_weight = votes.weigh_observer_and_peers([&](const PeerObservation& voter) {
      return voter.is_responsive && std::ranges::count(voter.suspects, peer.server) > 0;
    });
    if ((has_quorum && 2 * vote_weight > voter_weight) ||
        *peer.suspicion_age > kUnsharedSuspicionTimeout) {
      // The peers still reach the observer, so they will never evict it, although it is the one at
      // fault.
      if (!has_quorum && peer.reaches_observer) {
        return {{observation.observer, "cannot reach most servers"}};
      }
      evictions.push_back({peer.server, fmt::format("does not answer {}",
                                                    map.servers(observation.observer).name())});
    }
  }
  return evictions;
}

}  // namespace flowdisk
