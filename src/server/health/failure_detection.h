// Decides from observations alone whether a server is unreachable or has an I/O timeout. No
// function here has state or reads a clock.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "placement/map_transitions.h"
#include "server/health/host_reach.h"

namespace flowdisk {

inline constexpr Duration kPeerHeartbeatInterval = 250ms;
inline constexpr Duration kMinFailureTimeout = 1100ms;
/// Below `kReadLease`, so that reads continue through the eviction of a silent partner.
inline constexpr Duration kMaxFailureTimeout = 1700ms;
/// A server whose own device is this late does not judge other devices.
inline constexpr Duration kHealthyJobAge = 500ms;

inline constexpr std::string_view kLargePacketProblem =
    "its networks pass heartbeats but drop large packets; check the MTU";

/// Returns the time after which a silent server or device counts as failed. It grows with the mean
/// lateness of the observer's timers: on a busy machine, healthy peers are late too.
Duration compute_failure_timeout(Duration mean_timer_delay);

/// The first two durations exclude the time for which the process did not run.
struct DeviceObservation {
  /// The age of the oldest incomplete job or commit.
  Duration request_age{};
  /// The time since the device last completed a job.
  Duration silence_time{};
  /// No commit is overdue, so an old job is a read, perhaps of one bad sector.
  bool completes_commits = false;
  Duration mean_timer_delay{};
  /// The time since a request reached the server's connection and vanished.
  std::optional<Duration> time_since_drop;
  /// Peers answer heartbeats, but no `NetworkProbe` on any path.
  bool drops_large_messages = false;
};

struct DeviceDiagnosis {
  /// Why the server should be evicted. Empty if it is healthy.
  std::string problem;
  /// The device completes no job or no commit, so an eviction helps even if the server holds a last
  /// copy.
  bool is_stuck = false;
};

DeviceDiagnosis diagnose_device(const DeviceObservation& observation);

struct PeerObservation {
  ServerId server = 0;
  /// It has answered within the failure timeout.
  bool is_responsive = false;
  /// The time since its failure timeout expired or its process ended.
  std::optional<Duration> suspicion_age;
  /// Its own heartbeats have arrived since then.
  bool reaches_observer = false;
  /// Its own heartbeats still arrive.
  bool sends_heartbeats = false;
  /// These two are its latest reports.
  std::vector<ServerId> suspects;
  DeviceDiagnosis device;
  /// For how long it has reported a problem in `device`.
  Duration problem_age{};
  /// See `PeerHeartbeatReply::awaits_merges`.
  bool awaits_merges = false;
};

struct PoolObservation {
  ServerId observer = 0;
  /// On the observer's device.
  Duration oldest_job_age{};
  /// The other servers that are up.
  std::vector<PeerObservation> peers;
  bool has_device_problem = false;
  /// See `SpeedMonitor::is_network_suspect`.
  bool is_network_suspect = false;
  /// See `SpeedMonitor::awaits_large_echoes`.
  bool awaits_large_echoes = false;
  /// Only if `is_contested`: the hosts since the latest suspicion, and for how long the other side
  /// has had the chance to evict the observer.
  HostReach hosts;
  Duration contest_time{};
};

/// Returns true if the servers that are up can serve `group` through a new merge with arbiters.
bool can_start_merge(const pb::ClusterMap& map, const pb::Group& group);

/// Returns true if the suspects may be the side of a partition that should stay: they have as many
/// votes as the others, or a copy of every group.
bool is_contested(const pb::ClusterMap& map, const PoolObservation& observation);

std::vector<Eviction> choose_evictions(const pb::ClusterMap& map,
                                       const PoolObservation& observation);

}  // namespace flowdisk
