// Decides from observations alone whether a server is unreachable or has an I/O timeout. No
// function here has state or reads a clock.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "placement/map_transitions.h"

namespace flowdisk {

inline constexpr Duration kPeerHeartbeatInterval = 250ms;
inline constexpr Duration kMinFailureTimeout = 1100ms;
/// Below `kReadLease`, so that reads continue through the eviction of a silent partner.
inline constexpr Duration kMaxFailureTimeout = 1700ms;
/// A server whose own device is this late does not judge other devices.
inline constexpr Duration kHealthyJobAge = 500ms;

/// Returns the time after which a silent server or device counts as failed. It grows with the mean
/// lateness of the observer's timers: on a busy machine, healthy peers are late too.
Duration compute_failure_timeout(Duration mean_timer_delay);

/// The first two durations exclude the time for which the process did not run.
struct DeviceObservation {
  /// The age of the oldest incomplete job or commit.
  Duration request_age{};
  /// The time since the device last completed a job.
  Duration silence_time{};
  Duration mean_timer_delay{};
  /// The time since a request reached the server's connection and vanished.
  std::optional<Duration> time_since_drop;
  /// Peers answer heartbeats, but no `NetworkProbe` on any path.
  bool drops_large_messages = false;
};

struct DeviceDiagnosis {
  /// Why the server should be evicted. Empty if it is healthy.
  std::string problem;
  /// The problem is an I/O timeout, so an eviction helps even if the server holds a last copy.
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
  /// These two are its latest reports.
  std::vector<ServerId> suspects;
  DeviceDiagnosis device;
};

struct PoolObservation {
  ServerId observer = 0;
  /// On the observer's device.
  Duration oldest_job_age{};
  /// The other servers that are up.
  std::vector<PeerObservation> peers;
};

std::vector<Eviction> choose_evictions(const pb::ClusterMap& map,
                                       const PoolObservation& observation);

}  // namespace flowdisk
