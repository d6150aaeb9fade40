// Divides one rate of an aggregated policy among its disks, as pure functions.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

namespace flowdisk {

/// Stands for a share without a limit. Above every valid rate.
inline constexpr uint64_t kUnlimitedShare = uint64_t{1} << 52;

/// Returns max-min fair shares of `total`. Each is at least 1 if `total` allows that, and what
/// nobody demands is spread evenly.
std::vector<uint64_t> divide_by_demand(uint64_t total, std::span<const double> demands);

struct LimitShare {
  /// The most that the disk's host may be enforcing. It falls once a decrease is acknowledged.
  uint64_t ceiling = 0;
  uint64_t target = 0;
};

/// Returns the next step towards the targets. A share moves freely up to its own ceiling. Above
/// that it uses only the part of `total` that no ceiling covers, so the enforced limits never add
/// up to more than `total`.
std::vector<uint64_t> advance_shares(uint64_t total, std::span<const LimitShare> shares);

}  // namespace flowdisk
