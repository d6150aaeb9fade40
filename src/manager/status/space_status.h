// The pool's space, and whether it suffices for a rebuild.
#pragma once

#include "manager/leader_state.h"

namespace flowdisk {

/// Of the servers that are up. Both copies count.
struct SpaceStatus {
  uint64_t used_bytes = 0;
  /// Kept for the unwritten sectors of the disks with reserved space.
  uint64_t reserved_bytes = 0;
  uint64_t capacity_bytes = 0;
  /// The new data that the servers still accept.
  uint64_t free_bytes = 0;
  /// The data would fit twice after the loss of any one more machine or failure domain.
  bool has_rebuild_space = false;
  /// With `rebuild_reserve`, the servers would refuse new data.
  bool is_above_data_limit = false;
};

/// Above this share of the space open to new data, status warns and deleted disks are purged.
inline constexpr double kNearlyFullFraction = 0.9;

/// Returns `compute_capacity_factors` for the latest reports.
std::vector<double> list_capacity_factors(const PoolMonitor& pool);

/// What the latest reports say, also about the servers that are down, in stored bytes.
struct PoolSize {
  /// Both copies of every group.
  double data_bytes = 0;
  /// Indexed by server. 0 if unknown.
  std::vector<double> capacity_bytes;
};

/// Returns nothing until a server with a complete group has reported.
std::optional<PoolSize> estimate_pool_size(const PoolMonitor& pool);
uint64_t get_free_bytes(const pb::ServerReport& report);
bool is_nearly_full(const pb::ServerReport& report);
/// Appends to `problems`.
SpaceStatus collect_space_status(const LeaderState& state, std::vector<std::string>& problems);

}  // namespace flowdisk
