// What the servers must know of a disk's reserved space.
#pragma once

#include "protocol/catalog.pb.h"
#include "protocol/layer_table.h"

namespace flowdisk {

/// Has a size of 0 for a disk without reserved space.
inline pb::SpaceReservation derive_space_reservation(const pb::DiskRecord& disk) {
  pb::SpaceReservation reservation;
  reservation.set_disk(disk.id());
  if (disk.has_reserved_space() && disk.deletion_time_ms() == 0 && !disk.is_retired()) {
    reservation.set_size_bytes(disk.size_bytes());
    reservation.set_first_layer(
        find_lowest_hidden_layer(disk.layers(), disk.layers().sealed_layer()));
    reservation.set_placement_seed(get_placement_seed(disk.id(), disk.view()));
    *reservation.mutable_predecessors() = disk.space_reservation().predecessors();
  }
  return reservation;
}

/// Gives the new record `successor` the room of the data that the rollback of `disk` discards.
inline void inherit_reserved_room(const pb::DiskRecord& disk, pb::DiskRecord& successor) {
  // Bounds the record. An earlier rollback's data that still awaits its erasure then counts twice.
  constexpr int kMaxPredecessorCount = 4;
  if (!disk.has_reserved_space()) {
    return;
  }
  const pb::SpaceReservation previous = derive_space_reservation(disk);
  auto& predecessors = *successor.mutable_space_reservation()->mutable_predecessors();
  predecessors.Add()->set_disk(disk.id());
  predecessors[0].set_first_layer(previous.first_layer());
  predecessors.Add(previous.predecessors().begin(),
                   previous.predecessors().begin() +
                       std::min(previous.predecessors_size(), kMaxPredecessorCount - 1));
}

/// The reservations that a change adds or enlarges.
struct SpaceDemand {
  void add_disk(const pb::DiskRecord& disk) {
    first_disk_name = reservations.empty() ? disk.name() : first_disk_name;
    reservations.push_back(derive_space_reservation(disk));
  }

  std::vector<pb::SpaceReservation> reservations;
  std::string first_disk_name;
};

}  // namespace flowdisk
