#pragma once

#include "load/generator.h"

namespace flowdisk::load {

/// Prints each disk's rate every second until the workload ends: as bars that are redrawn on a
/// terminal, and as rows of a table otherwise.
void display_rates(const Scenario& scenario, Generator& generator);

}  // namespace flowdisk::load
