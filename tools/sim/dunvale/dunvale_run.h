// The Dunvale profile and its fault timeline on a simulated cluster, whose network and CPUs have no
// rate limit.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

namespace flowdisk::sim {

struct DunvaleOptions {
  uint64_t seed = 1;
  uint32_t server_count = 16;
  uint32_t server_units_per_second = 75'000;
  /// Each host has one backup disk.
  uint32_t host_count = 400;
  uint32_t disks_per_host = 30;
  uint32_t reservation = 2000;
};

/// Prints the figures of each phase. Returns the violations of P1 to P5.
std::vector<std::string> run_dunvale(const DunvaleOptions& options);

}  // namespace flowdisk::sim
