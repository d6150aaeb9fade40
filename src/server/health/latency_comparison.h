// Decides whether a server delays writes more than its peers would at its load. See
// journal/latency-at-equal-load.md.
#pragma once

#include <deque>
#include <map>
#include <optional>

#include "server/health/speed_comparison.h"

namespace flowdisk {

/// The seconds that a server adds to a reserved write.
struct WriteLatency {
  /// The wait for the event loop. No probe shows it, because the loop starts them.
  double pause_seconds = 0;
  double device_seconds = 0;
  double device_wait_seconds = 0;
  double network_seconds = 0;

  /// A tenant raises this part only by saturating the event loop or the device.
  double get_service_seconds() const { return pause_seconds + device_seconds; }
  /// This part grows without a bound at any server whose demand exceeds its capacity.
  double get_queue_seconds() const { return device_wait_seconds + network_seconds; }
  double get_total_seconds() const { return get_service_seconds() + get_queue_seconds(); }
};

/// Averages the probes that each peer reports. They show no `pause_seconds`.
class PeerLatencyTable {
 public:
  /// `duration` is the time since the previous call.
  void record_report(ServerId peer, const pb::SpeedReport& report, Duration duration);
  /// Requires a peer, and a report of each.
  WriteLatency compute_median(std::span<const ServerId> peers) const;

 private:
  std::map<ServerId, WriteLatency> means_;
};

class LatencyComparison {
 public:
  /// One round of heartbeats.
  struct Round {
    Duration duration{};
    WriteLatency latency;
    WriteLatency peer_latency;
    /// As in `diagnose_starvation`.
    double cpu_share = 0;
    /// The pool loses less by this server's leave than by the wait for it, even if the server still
    /// carries most of its load.
    bool is_leave_cheap = false;
  };

  /// Here and below, `peers` is the median of the other servers.
  void record_round(const Round& round, const pb::SpeedReport& own, const pb::SpeedReport& peers);
  /// Forgets the rounds, after a change of this server's groups.
  void clear_rounds() { samples_.clear(); }

  /// Finds a server whose recent latency harms reserved disks, without what its load explains.
  std::optional<Slowness> diagnose_latency(const pb::SpeedReport& own,
                                           const pb::SpeedReport& peers) const;
  /// Returns true if that latency is well below the limit.
  bool has_recovered() const;
  /// Returns true if the whole latency is well above the peers'. A server with only a part of its
  /// groups then has no room for more.
  bool is_congested() const;

 private:
  struct Sample {
    Duration duration{};
    WriteLatency latency;
    /// `latency`, with at most the peers' value for each part that the load may explain.
    WriteLatency unexplained_latency;
    /// Fewer groups would not lower `latency`.
    bool is_load_independent = false;
  };

  /// Scales each sample down to a few times the limit, so that one long delay decides nothing.
  WriteLatency compute_mean(WriteLatency Sample::* latency) const;
  double compute_limit_seconds() const;

  std::deque<Sample> samples_;
  /// Of the latest round.
  double peer_seconds_ = 0;
  bool is_leave_cheap_ = false;
};

}  // namespace flowdisk
