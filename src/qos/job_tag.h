// What the scheduler of a device knows about a job.
#pragma once

#include <optional>

#include "base/types.h"
#include "protocol/frame.h"

namespace flowdisk {

enum class JobClass : uint8_t {
  kClient,
  /// See `kIoFlagCatchUp`.
  kCatchUp,
  /// Backfill of a group with one complete copy, and repair: half of the surplus.
  kRebuild,
  /// Planned moves.
  kRebalance,
  /// This class and the next use no network.
  kScrub,
  /// Compaction and checkpoints.
  kMaintenance,
};
inline constexpr size_t kJobClassCount = 6;

/// The two steps of a write that needs credit. See `kIoFlagCredit`.
enum class CreditStep : uint8_t { kNone, kRequest, kGranted };

struct JobTag {
  JobClass job_class = JobClass::kClient;
  /// These three are for `kClient` and `kCatchUp`.
  DiskId flow = 0;
  GroupId group = 0;
  uint32_t weight = 1;
  std::optional<Time> deadline;
  uint32_t units = 1;
  bool is_write = false;
  CreditStep credit_step = CreditStep::kNone;
  /// See `kIoFlagOverdue`. Only for `kClient`.
  bool is_overdue = false;
  /// See `kIoFlagAhead`.
  bool is_ahead = false;
  /// See `kIoFlagLight`.
  bool is_light = false;
  /// The queueing delay that the sender recently saw between itself and this server.
  std::optional<Duration> transit_delay;
  Headroom headroom;
  RequestHints hints;

  bool uses_network() const { return job_class < JobClass::kScrub; }
};

JobTag create_job_tag(const IoRequest& request, bool has_payload, Time arrival_time);

}  // namespace flowdisk
