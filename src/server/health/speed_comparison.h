// Decides whether a server has much less capacity than its peers. A tenant can make a server late,
// but only by making it work: each rule therefore pairs a delay with a throughput that is far too
// low. journal/slow-server-eviction.md derives the constants. No function here has state.
#pragma once

#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/types.h"
#include "protocol/peer.pb.h"

namespace flowdisk {

/// A reserved disk can no longer make up for a longer delay.
inline constexpr Duration kLateProbeLatency = 100ms;
/// The mean latency that a disk with 64 requests in flight can afford at 2,000 IOPS.
inline constexpr Duration kMaxWriteLatency = 32ms;
/// The usual `Slowness::confirmation_time`.
inline constexpr Duration kConfirmationTime = 2500ms;
/// `SpeedMeter` samples the timers closely from this `late_time_share` on.
inline constexpr double kPausedTimeShare = 0.25;
/// A loop that its own work makes late runs for this share of the time or more.
inline constexpr double kSaturatedCpuShare = 0.6;
/// Well below `kSaturatedCpuShare`.
inline constexpr double kStarvedCpuShare = 0.25;
/// Above the imbalance of the placement.
inline constexpr double kEqualLoadFactor = 1.25;

inline constexpr std::string_view kCpuResource = "CPU";
inline constexpr std::string_view kNetworkResource = "network";
inline constexpr std::string_view kDeviceResource = "device";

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
  /// The part of its present groups that its write latency allows, if that is evidence too.
  std::optional<double> tolerable_share;
};

/// Returns the seconds that the probes of a reserved write have taken.
double get_latency(const pb::SpeedReport& report);
/// Requires a value.
double compute_median_value(std::vector<double> values);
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
/// A late server is saturated, so its throughput is its capacity.
double compute_relative_speed(const pb::SpeedReport& own, const pb::SpeedReport& peers);
std::string_view name_slow_resource(const pb::SpeedReport& own, const pb::SpeedReport& peers,
                                    bool is_network_late);
/// Returns true if the server's timers are often overdue, unlike its peers'.
bool has_frequent_pauses(const pb::SpeedReport& own, const pb::SpeedReport& peers);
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
