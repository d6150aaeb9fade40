#pragma once

#include <cstdint>

namespace flowdisk::sim {

/// Runs `seed_count` seeds from `first_seed` in `job_count` processes, and prints each failure and
/// the totals. A seed that aborts or hangs counts as failed. Returns the number of failed seeds.
uint64_t run_sweep(uint64_t first_seed, uint64_t seed_count, unsigned job_count);

inline constexpr unsigned kMaxJobCount = 1024;

}  // namespace flowdisk::sim
