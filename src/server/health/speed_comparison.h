// Decides whether a server is much slower than its peers. A tenant can make a server late, but only
// by making it work: each rule therefore pairs a delay with a throughput that is far too low.
// journal/slow-server-eviction.md derives the constants. No function here has state.
#pragma once

#include <optional>
#include <span>
#include <string>

#include "base/types.h"
#include "protocol/peer.pb.h"

namespace flowdisk {

/// A reserved disk can no longer make up for a longer delay.
inline constexpr Duration kLateProbeLatency = 100ms;
/// The mean latency that a disk with 64 requests in flight can afford at 2,000 IOPS.
inline constexpr Duration kMaxPauseWait = 32ms;

struct Slowness {
  /// Names the resource and its throughput.
  std::string reason;
  /// How much longer it must have been present than absent before the server is evicted.
  Duration confirmation_time{};
  /// The cause is the device, whose recovery the probes and the probation show without load.
  bool is_device = false;
  /// The device has lost nearly all of its speed, so it is probably failing.
  bool is_collapse = false;
  bool is_network = false;
  /// The server's units per second over its peers'. 0 if it is late with any load.
  double relative_speed = 0;
};

/// Returns the seconds that the probes of a reserved write have taken.
double get_latency(const pb::SpeedReport& report);
/// Returns the median of each field. Requires a report.
pb::SpeedReport compute_median_speed(std::span<const pb::SpeedReport* const> reports);

/// Finds a process that has work and gets no core, whatever it completes in its short turns.
/// `cpu_share` is the share of the time for which it ran.
std::optional<Slowness> diagnose_starvation(const pb::SpeedReport& own,
                                            const pb::SpeedReport& peers, double cpu_share);

/// In these two, `peers` is the median of the other servers, and `peak_capacity` is the highest
/// `own.device_capacity()` of this process.
std::optional<Slowness> diagnose_slowness(const pb::SpeedReport& own, const pb::SpeedReport& peers,
                                          double peak_capacity);
struct RecentDelays {
  /// The mean of `get_latency`, whose samples vary widely on a machine that pauses.
  double probe_seconds = 0;
  /// See `SpeedMeter::get_pause_wait_seconds`.
  double pause_wait_seconds = 0;
  /// As in `diagnose_starvation`.
  double cpu_share = 0;
  /// The part of `probe_seconds` that the network probes took.
  double network_share = 0;
};

/// For a pool of many machines, which loses less by a leave than by the wait for a late server.
/// Finds one that is late with less work than its peers, or with pauses and no more work.
std::optional<Slowness> diagnose_lateness(const pb::SpeedReport& own, const pb::SpeedReport& peers,
                                          RecentDelays delays);
/// For the same pools. Returns true if a server without load would be late again with it.
bool has_frequent_pauses(const pb::SpeedReport& own, const pb::SpeedReport& peers);
/// Returns true if `probe_seconds` is well above the peers' latency. A server with only a part of
/// its groups then has no room for more.
bool is_congested(double probe_seconds, const pb::SpeedReport& peers);
/// Returns true if the server has over twice its peers' load, which may be why it is late.
bool is_hot(const pb::SpeedReport& own, const pb::SpeedReport& peers);
/// Returns true if the device has lost a part of its capacity.
bool has_degraded_device(const pb::SpeedReport& own, const pb::SpeedReport& peers,
                         double peak_capacity);
/// Returns true if a server without load is still late, or has a degraded device.
bool is_still_slow(const pb::SpeedReport& own, const pb::SpeedReport& peers, double peak_capacity);
/// Returns true if the server's timers are overdue for most of the time, unlike its peers'.
bool is_starved(const pb::SpeedReport& own, const pb::SpeedReport& peers);
/// Returns true if the event loop's own work makes its timers overdue. This ends with the load,
/// even if the CPU stays slow. `cpu_share` is as in `diagnose_starvation`.
bool is_cpu_saturated(const pb::SpeedReport& own, const pb::SpeedReport& peers, double cpu_share);

}  // namespace flowdisk
