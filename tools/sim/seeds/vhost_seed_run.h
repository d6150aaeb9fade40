// One run of a guest on vhost-user-blk, whose incomplete requests stay in its rings through pauses,
// migrations, restores and crashes of its agent.
#pragma once

#include "sim/seeds/seed_run.h"

namespace flowdisk::sim {

SeedResult run_vhost_seed(uint64_t seed);

}  // namespace flowdisk::sim
