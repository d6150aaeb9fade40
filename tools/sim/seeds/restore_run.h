// A run in which an operator changes disks, snapshots and clones, and restores any earlier metadata
// backup at random moments. A model has the size and the contents of each identifier.
#pragma once

#include "sim/seeds/seed_run.h"

namespace flowdisk::sim {

SeedResult run_restore_seed(uint64_t seed);

}  // namespace flowdisk::sim
