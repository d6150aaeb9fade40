// What the scheduler of a device knows about a job.
#pragma once

#include <optional>

#include "base/types.h"

namespace flowdisk {

enum class JobClass : uint8_t {
  kClient,
  /// See `kIoFlagCatchUp`.
  kCatchUp,
  /// Backfill of a group with one complete copy, and repair: up to half of the surplus.
  kRebuild,
  /// Planned moves.
  kRebalance,
  /// This class and the next use no network.
  kScrub,
  /// Compaction and checkpoints.
  kMaintenance,
};
inline constexpr size_t kJobClassCount = 6;

struct JobTag {
  JobClass job_class = JobClass::kClient;
  /// These three are for `kClient` and `kCatchUp`.
  DiskId flow = 0;
  GroupId group = 0;
  uint32_t weight = 1;
  std::optional<Time> deadline;
  uint32_t units = 1;
  bool is_write = false;
  /// See `kIoFlagAtRisk`.
  bool is_at_risk = false;
  /// See `kIoFlagOverdue`. Only for `kClient`.
  bool is_overdue = false;
  /// See `kIoFlagAhead`.
  bool is_ahead = false;
  /// The queueing delay that the sender recently saw between itself and this server.
  std::optional<Duration> transit_delay;

  uint32_t get_network_units() const { return job_class < JobClass::kScrub ? units : 0; }
};

struct IoRequest;

JobTag create_job_tag(const IoRequest& request, Time arrival_time);

}  // namespace flowdisk
