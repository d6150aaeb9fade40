// The room that a space reservation takes in a group. The manager's admission and the servers agree
// on it.
#pragma once

#include "placement/striping.h"
#include "protocol/cluster_map.pb.h"
#include "protocol/space.pb.h"

namespace flowdisk {

/// Covers the metadata of writes of 4 KiB. That of smaller ones uses the room above the data limit.
inline constexpr double kReservedMetadataFactor = 1.02;

/// Without metadata.
inline uint64_t count_reserved_bytes(const pb::ClusterMap& map,
                                     const pb::SpaceReservation& reservation, GroupId group) {
  const std::optional<Striping> striping =
      find_striping(&map, {reservation.placement_seed(), reservation.group_set()});
  return striping ? striping->count_group_bytes(group, reservation.size_bytes()) : 0;
}

}  // namespace flowdisk
