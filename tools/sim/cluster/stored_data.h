// Access to what the servers have stored, past the protocol.
#pragma once

#include <vector>

#include "sim/cluster/cluster.h"

namespace flowdisk::sim {

/// A sector that a client wrote. It may have been overwritten since.
struct StoredSector {
  uint64_t device_offset = 0;
  uint64_t disk_offset = 0;
};

/// Returns the durable client sectors by ascending device offset.
std::vector<StoredSector> list_stored_sectors(const SimDevice& device);
/// Flips one bit. `list_stored_sectors` omits the sector afterwards.
void corrupt_sector(SimDevice& device, const StoredSector& sector);

/// Reads all of `disk` from the store of each complete member and adds the reads to its history,
/// so that the checks cover the copies that no client happened to read. Requires that no write is
/// pending or in doubt. Returns the number of fragments that could not be read.
uint64_t read_every_copy(SimCluster& cluster, SimDisk& disk);

}  // namespace flowdisk::sim
