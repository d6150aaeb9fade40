// A scenario file: a cluster, groups of disks with their workloads, and a fault timeline.
// docs/scenarios.md describes every key. Times are seconds from the start of the workload.
#pragma once

#include <string>
#include <vector>

#include "check/record.h"
#include "config/files.h"
#include "load/expectation.h"
#include "load/fault_step.h"
#include "workload/request_sampler.h"

namespace flowdisk::load {

inline constexpr const char* kNbdProtocol = "nbd";
inline constexpr const char* kVhostUserProtocol = "vhost-user";

/// The workload of a disk during `period`.
struct Phase {
  check::Period period;
  /// Units per second, the mean of the group's disks; 0 means a closed loop.
  double rate = 0;
  bool is_poisson = false;
  uint32_t queue_depth = 16;
  std::vector<WeightedSize> sizes{{}};
  /// Shares of the requests. The remainder are reads.
  double write_share = 0;
  double trim_share = 0;
  double zero_share = 0;
  double flush_share = 0;
  bool is_sequential = false;
  /// The share of the requests, or of the sequential passes, that start inside a 4 KiB block.
  double unaligned_share = 0;
  /// 0 means uniform offsets.
  double zipf_exponent = 0;
  /// If not 0, requests stay in a range of this size, which moves every `hot_range_seconds`.
  uint64_t hot_range_bytes = 0;
  double hot_range_seconds = 2;
  /// If `off_seconds` is not 0, the disk alternates between bursts and silence.
  double on_seconds = 1;
  double off_seconds = 0;
  /// Whether the bursts of the group's disks start at different times.
  bool is_staggered = false;
  /// If not 0, the client drops its connection at this interval.
  double reconnect_seconds = 0;
};

struct DiskGroup {
  /// Everything but the disk's name and host.
  check::DiskInfo info;
  size_t disk_count = 0;
  /// The front end, as `flowdisk disk attach --protocol` names it.
  std::string protocol = kNbdProtocol;
  /// If not empty, the members are snapshots of these earlier groups' disks, in turn.
  std::vector<std::string> source_groups;
  /// Empty means every host.
  std::vector<std::string> hosts;
  uint64_t size_bytes = 0;
  uint64_t working_set_bytes = 0;
  /// What the pool is told. The checker expects `info.reservation`.
  uint64_t provisioned_reservation = 0;
  bool has_prefill = false;
  bool has_read_back = true;
  /// The rate of the disk of rank k is proportional to k^-rate_skew.
  double rate_skew = 0;
  /// Sorted and disjoint.
  std::vector<Phase> phases;
};

struct Scenario {
  /// Without faults.
  check::CheckPlan plan;
  uint64_t seed = 0;
  /// The client gives up when no disk has completed a request for this long.
  double drain_timeout_seconds = 0;
  /// The default of `Phase::unaligned_share`.
  double unaligned_share = 0;
  /// The default of `DiskGroup::protocol`.
  std::string protocol;
  ClusterShape cluster;
  std::vector<DiskGroup> groups;
  /// Sorted by time.
  std::vector<FaultStep> steps;
  /// The promises that this scenario must break, because it is a control experiment.
  std::vector<std::string> broken_promises;
  std::vector<Expectation> expectations;
};

struct DiskPlan {
  check::DiskInfo info;
  /// Points into the scenario.
  const DiskGroup* group = nullptr;
  uint64_t seed = 0;
  /// Multiplies `Phase::rate`.
  double rate_factor = 1;
  ByteRange working_set;
  /// An NBD URI, or the path of a vhost-user socket.
  std::string address;
  /// For a snapshot, whose `info.name` is DISK@NAME: its disk. Otherwise empty.
  std::string source_name;

  bool is_snapshot() const { return !source_name.empty(); }
};

/// Each of `overrides` is "KEY=VALUE", such as "cluster.hosts=40" or "group.backup.count=8".
/// "group.NAME={...}" adds a group.
/// Throws `Failure`.
Scenario load_scenario(const Path& path, const std::vector<std::string>& overrides);

/// Returns the same disks on every machine. Leaves `address` empty.
std::vector<DiskPlan> plan_disks(const Scenario& scenario);

}  // namespace flowdisk::load
