// One run: a random cluster and workload, overlapping random faults, healing and every check.
#pragma once

#include <string>
#include <vector>

#include "base/types.h"
#include "sim/seeds/counters.h"

namespace flowdisk::sim {

/// From this seed on, live migrations take most of the administrative steps.
inline constexpr uint64_t kFirstMigrationSeed = 1'000'000;
/// From this seed on, the NBD connections of odd seeds survive the crashes of their agents. In the
/// others, the socket holder ends too.
inline constexpr uint64_t kFirstRetentionSeed = 30'000'000;
/// From this seed on, the pool is large enough for neighbors, and etcd takes time per call.
inline constexpr uint64_t kFirstLargePoolSeed = 2'000'000'000;

/// Below this seed, the stores of every third seed keep format 1. From it on, most have a tiny
/// cache, and half of the seeds have live migrations.
inline constexpr uint64_t kFirstIndexSeed = 1'000'000'000;

/// In each period of seeds, those from this offset on have planned restarts.
inline constexpr uint64_t kLeaveSeedPeriod = 500'000'000;
inline constexpr uint64_t kLeaveSeedOffset = 400'000'000;

/// In each period of seeds, those from this offset on take, read, clone and delete snapshots. Half
/// of them have live migrations.
inline constexpr uint64_t kSnapshotSeedPeriod = 1'000'000'000;
inline constexpr uint64_t kSnapshotSeedOffset = 500'000'000;

/// In each period of seeds, those from this offset on start on a full pool, beside a disk with
/// reserved space.
inline constexpr uint64_t kReservedSpaceSeedPeriod = 100'000'000;
inline constexpr uint64_t kReservedSpaceSeedOffset = 90'000'000;

/// These seeds run `run_restore_seed` instead.
inline constexpr uint64_t kFirstRestoreSeed = 9'000'000'000;
inline constexpr uint64_t kRestoreSeedCount = 1'000'000'000;

struct SeedResult {
  /// Empty if the run passed.
  std::vector<std::string> violations;
  Counters counters;
  /// From healing until every request had its reply.
  Duration recovery_time{};
  /// Equal for equal runs.
  uint64_t trace_hash = 0;
};

SeedResult run_seed(uint64_t seed);

}  // namespace flowdisk::sim
