#include "server/failure_detection.h"

#include <fmt/format.h>

#include <algorithm>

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
  const auto up_count = std::ssize(peers) + 1;
  const auto voter_count = 1 + std::ranges::count_if(peers, &PeerObservation::is_responsive);
  const bool has_quorum = 2 * voter_count >= up_count;
  // A stall that most devices share is not cured by evicting some of them.
  const bool can_judge_devices = observation.oldest_job_age < kHealthyJobAge &&
                                 2 * std::ranges::count_if(peers, has_device_problem) < up_count;
  std::vector<Eviction> evictions;
  for (const PeerObservation& peer : peers) {
    if (!peer.suspicion_age) {
      if (can_judge_devices && has_device_problem(peer) &&
          (peer.device.is_stuck || is_replaceable(map, peer.server))) {
        evictions.push_back({peer.server, peer.device.problem});
      }
      continue;
    }
    const auto vote_count =
        1 + std::ranges::count_if(peers, [&](const PeerObservation& voter) {
          return voter.is_responsive && std::ranges::count(voter.suspects, peer.server) > 0;
        });
    if ((has_quorum && 2 * vote_count > voter_count) ||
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
