// Decides from observations alone whether a server is unreachable, has an I/O timeout, or is too
// slow for its load. No function here has state or reads a clock.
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

struct LatenessObservation {
  /// See `DeviceStatistics`.
  Duration deadline_lag{};
  Duration oldest_job_age{};
  uint64_t overdue_units = 0;
  double capacity_units = 0;
  /// How late the latest timer ran.
  Duration timer_delay{};
  /// The surplus is at its floor, and the server's network or CPU still makes reservations late.
  bool is_network_late = false;
};

/// Returns true if the server is too slow for its present load. It then sheds groups, and stays up.
bool is_too_slow(const LatenessObservation& observation);

}  // namespace flowdisk
