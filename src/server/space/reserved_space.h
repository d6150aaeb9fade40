// The room that this server keeps for the unwritten sectors of the disks with reserved space.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include "protocol/space.pb.h"
#include "server/membership/map_replica.h"
#include "store/block_store.h"

namespace flowdisk {

/// Counts the data of `disk` from `first_layer` on.
uint64_t count_layer_bytes(const BlockStore& store, GroupId group, DiskId disk,
                           uint32_t first_layer);

/// Covers the groups of which this server is a home server or stays a member. The counts are exact
/// at every call, so a write or a trim of such a disk changes no other disk's room.
class ReservedSpace {
 public:
  ReservedSpace(const BlockStore& store, const MapReplica& maps) : store_(store), maps_(maps) {}

  /// Replaces the reservation of its disk.
  void set_reservation(const pb::SpaceReservation& reservation);
  void handle_map();
  /// Does not call the store.
  void record_change(GroupId group, DiskId disk);

  uint64_t get_unwritten_bytes() { return update_counts().unwritten_bytes; }
  uint64_t get_unwritten_home_bytes() { return update_counts().unwritten_home_bytes; }
  uint64_t get_unwritten_bytes(GroupId group);
  /// Returns the stored data that reservations cover.
  uint64_t get_written_bytes() { return update_counts().written_bytes; }
  /// Returns the part of that which is of predecessors. It becomes unwritten when it is erased.
  uint64_t count_inherited_bytes();

 private:
  struct Totals {
    uint64_t unwritten_bytes = 0;
    uint64_t unwritten_home_bytes = 0;
    uint64_t written_bytes = 0;
  };

  struct Group {
    bool is_home = false;
    uint64_t reserved_bytes = 0;
    uint64_t written_bytes = 0;
    /// The parts of `written_bytes` that are not 0.
    absl::flat_hash_map<DiskId, uint64_t> disk_bytes;
  };

  uint64_t count_reserved_bytes(const pb::SpaceReservation& reservation, GroupId id) const;
  void count_written_bytes(const pb::SpaceReservation& reservation, GroupId id, Group& group);
  /// `sign` is 1 or -1.
  void add_to_totals(const Group& group, int sign);
  const Totals& update_counts();

  const BlockStore& store_;
  const MapReplica& maps_;
  absl::flat_hash_map<DiskId, pb::SpaceReservation> reservations_;
  /// By predecessor: the disk whose reservation names it.
  absl::flat_hash_map<DiskId, DiskId> successors_;
  /// Empty while `reservations_` is.
  absl::btree_map<GroupId, Group> groups_;
  absl::flat_hash_set<std::pair<GroupId, DiskId>> changed_partitions_;
  Totals totals_;
};

}  // namespace flowdisk
