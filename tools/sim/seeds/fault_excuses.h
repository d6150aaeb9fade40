// What the fault model (docs/protocol.md) allows after the injected faults, by disk, sector and
// time.
#pragma once

#include <string>
#include <vector>

#include "sim/cluster/cluster.h"
#include "sim/cluster/stored_data.h"

namespace flowdisk::sim {

/// The states in which a full copy has lost a sector, and no other server may supply it.
enum class SectorLoss : uint8_t {
  /// A write or repair that was never acknowledged has replaced the other copy.
  kDoubleFault,
  /// The lost version was never acknowledged. The other copy is intact, but in doubt under an
  /// earlier session. This is a limitation of the protocol, and no second destroyed copy.
  kUnprovenCopy,
};

class FaultExcuses {
 public:
  FaultExcuses(SimCluster& cluster, EventLoop& loop)
      : cluster_(cluster), inspection_timer_(loop, [this] { inspect_damaged_sectors(); }) {}

  /// Call before the sectors in `device_range` become corrupt or unreadable.
  void add_damage(const SimDevice& device, ByteRange device_range);
  /// Returns the state in which the stores had a damaged sector of `read`, unless a later request
  /// of that sector has succeeded.
  std::optional<SectorLoss> find_sector_loss(const check::DiskRecord& record,
                                             const check::Request& read) const;
  /// Returns true if a read of all of `disk` that began at `time` could have that excuse.
  bool has_destroyed_sector(SimDisk& disk, Duration time) const;

  /// A store that lacks what it received from `image_time` to `restore_time` has become the only
  /// full copy of `group`.
  void add_rollback(GroupId group, Duration image_time, Duration restore_time);
  bool has_rollback() const { return !rollbacks_.empty(); }
  /// Removes from the history the sectors that reads returned while a rollback left them stale.
  void remove_rolled_back_observations(SimDisk& disk) const;

  /// Allows `node` to end up to `max_count` processes with an error that contains one of `texts`.
  /// Returns a task that ends the allowance.
  Task allow_exits(const Node& node, std::vector<std::string> texts, size_t max_count = SIZE_MAX);
  /// Returns the errors of `node` that no fault allows.
  std::vector<Error> list_unexpected_exits(const Node& node) const;

 private:
  struct Damage {
    StoredSector sector;
    std::optional<SectorLoss> loss;
    /// When `inspect_damaged_sectors` has found a loss.
    Duration first_loss_time = check::kNever;
    Duration last_loss_time{};
    std::optional<Version> last_in_doubt_version;
  };
  struct Rollback {
    GroupId group;
    Duration image_time;
    Duration restore_time;
  };
  struct ExitAllowance {
    const Node* node;
    std::vector<std::string> texts;
    size_t max_count;
    /// The allowed part of the node's list of errors.
    size_t first_index;
    size_t end_index = SIZE_MAX;
  };

  /// The client's record cannot show which servers a write has reached, so this reads the stores.
  void inspect_damaged_sectors();
  /// Adds the sectors on one side of `origin` that may share its checksum. `step` is 1 or -1.
  void add_block_neighbors(const SimDevice& device, StoredSector origin, int step);
  bool is_rolled_back(SimDisk& disk, const check::Request& read, uint64_t offset) const;

  SimCluster& cluster_;
  std::vector<Damage> damages_;
  std::vector<Rollback> rollbacks_;
  std::vector<ExitAllowance> exit_allowances_;
  Timer inspection_timer_;
};

}  // namespace flowdisk::sim
