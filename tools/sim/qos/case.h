// The description of one experiment on rate control. Times are seconds from the workload's start.
#pragma once

#include <map>
#include <string>

#include "base/types.h"

namespace flowdisk::sim {

struct MachineModel {
  /// `CpuOptions::speed`.
  double cpu_speed = 1;
  /// At speed 1. The higher the first is, the more the capacity grows with the size of the batches.
  double system_call_us = 4;
  double send_call_us = 1;
  /// The rate of the link in each direction, in units of 8 KiB per second.
  double link_units = 300'000;
  bool is_half_duplex = false;
  bool honors_dscp = false;
  double congestion_window_kib = 256;
  /// The upper bound of the delay that the link adds to each packet.
  double jitter_ms = 0.02;
  double steal_fraction = 0;
  /// The longest pause. The shortest is a fifth of it.
  double steal_pause_ms = 5;
};

/// Equal disks. Disk `i` is on host `first_host + i % host_count`.
struct DiskGroup {
  uint32_t count = 0;
  uint32_t first_host = 0;
  uint32_t host_count = 1;
  /// The reservation is the disk's even part of `QosCase::reserved_share`.
  bool shares_reservation = false;
  /// Without `shares_reservation`. A group with neither, and no `light_rate`, is greedy.
  uint64_t reservation = 0;
  uint64_t limit = 0;
  uint32_t weight = 100;
  uint32_t depth = 16;
  /// Poisson arrivals at this fraction of the reservation. 0 selects a closed loop.
  double demand = 0;
  /// The same in units per second, for a disk without a reservation.
  double light_rate = 0;
  /// If `off_seconds` is not 0, arrivals alternate between these two periods.
  double on_seconds = 0;
  double off_seconds = 0;
  double write_share = 0.3;
  /// The weight of each request size in bytes.
  std::map<uint64_t, double> sizes{{8 * kKiB, 4}, {3584, 1}};
  uint64_t alignment = kSectorBytes;
  bool is_sequential = false;
  uint64_t working_set_mib = 6;
  /// The workload uses only this much of the working set. 0 selects all of it.
  uint64_t hot_range_kib = 0;
  /// 0 is uniform.
  double zipf_exponent = 0;
  double start = 0;
  /// 0 selects the disk's mean latency with one request in flight before the workload starts.
  double idle_latency_ms = 0;

  bool is_reserved() const { return shares_reservation || reservation > 0; }
};

/// From `time` on, server-0 has `speed` times its `resource`: "device", "cpu" or "network".
struct Slowdown {
  std::string resource = "device";
  double speed = 1;
  double time = 0;
};

/// The process of `node`, such as "server-0", stops at `time` for `seconds`. That is no failover.
struct Pause {
  std::string node = "server-0";
  double time = 7;
  double seconds = 0;
};

/// Makes the special servers a random set that changes, and their CPU speeds unequal.
struct Turnover {
  /// At this interval, one special server and one other exchange their models. 0 selects the last
  /// servers, for the whole run.
  double interval = 0;
  /// A server that becomes special draws its `cpu_speed` uniformly within this fraction of the
  /// model's.
  double speed_spread = 0;
};

struct QosCase {
  uint32_t server_count = 4;
  uint32_t host_count = 8;
  uint32_t coordinator_count = 1;
  uint32_t group_count = 48;
  double device_units = 75'000;
  MachineModel server;
  /// Replaces `server` for `special_server_count` servers.
  MachineModel special_server;
  uint32_t special_server_count = 0;
  Turnover turnover;
  MachineModel coordinator;
  MachineModel host;
  /// Replaces `host` for the first `special_host_count` hosts.
  MachineModel special_host;
  uint32_t special_host_count = 0;
  /// The first hosts of this number have no direct path.
  uint32_t redirected_host_count = 0;
  /// Every manager is dead from before the workload until after it.
  bool are_managers_dead = false;
  Slowdown slowdown;
  Pause pause;

  std::map<std::string, DiskGroup> groups;
  /// The groups with `shares_reservation` together reserve this fraction of what they reach in
  /// closed loops, alone on the pool. A slowdown deducts its part of the capacity.
  double reserved_share = 0;
  /// The paced disks are alone until `idle_end`. The storm is measured from `storm_start`.
  double idle_end = 1;
  double storm_start = 4;
  double duration = 10;
  /// Whose utilization is reported: "device", or "server", "special_host" or "coordinator" with the
  /// suffix "_cpu" or "_network".
  std::string bottleneck = "device";
  /// Also stamps the data, and checks P1 and P2.
  bool verifies_data = false;
};

/// Applies "path=value", such as "groups.backup.limit=1500". `*` in the path matches every key.
/// Throws `std::invalid_argument` for an unknown path or a value of the wrong type.
void apply_override(QosCase& qos_case, const std::string& assignment);
/// Returns one "path=value" line for each parameter.
std::string describe_case(const QosCase& qos_case);

}  // namespace flowdisk::sim
