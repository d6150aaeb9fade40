// The timeouts after which a server or its device counts as failed. No function here has state or
// reads a clock.
#pragma once

#include <optional>
#include <string>

#include "base/types.h"
#include "protocol/membership.pb.h"

namespace flowdisk {

inline constexpr Duration kPeerHeartbeatInterval = 250ms;
inline constexpr Duration kMinFailureTimeout = 1100ms;
/// Below `kReadLease`, so that reads continue through the eviction of a silent partner.
inline constexpr Duration kMaxFailureTimeout = 1700ms;
/// A device that is this late is no reference for other devices.
inline constexpr Duration kHealthyJobAge = 500ms;
/// Within this time of a broken link, the servers on its other side have noticed it too, have
/// surveyed their hosts and have published their reports.
inline constexpr Duration kLinkSettlingTime = 2s;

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
};

struct DeviceDiagnosis {
  /// Why the server should be evicted. Empty if it is healthy.
  std::string problem;
  /// The device completes no job or no commit, so an eviction helps even if the server holds a last
  /// copy.
  bool is_stuck = false;
};

DeviceDiagnosis diagnose_device(const DeviceObservation& observation);

/// Does nothing for a healthy device. `problem_age` is for how long it has had a problem.
void add_device_fault(const DeviceDiagnosis& diagnosis, Duration problem_age,
                      pb::MembershipReport& report);

}  // namespace flowdisk
