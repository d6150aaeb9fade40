#pragma once

#include <cstdint>

#include "sim/seeds/seed_run.h"

namespace flowdisk::sim {

using SeedFunction = SeedResult (*)(uint64_t seed);

/// Runs `seed_count` seeds from `first_seed` in `job_count` processes, and prints each failure and
/// the totals. A seed that aborts or hangs counts as failed. Returns the number of failed seeds.
uint64_t run_sweep(SeedFunction run, uint64_t first_seed, uint64_t seed_count, unsigned job_count);

inline constexpr unsigned kMaxJobCount = 1024;

}  // namespace flowdisk::sim
