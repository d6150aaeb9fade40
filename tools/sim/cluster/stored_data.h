// Access to what the servers have stored, past the protocol.
#pragma once

#include <optional>
#include <vector>

#include "sim/cluster/cluster.h"

namespace flowdisk::sim {

/// A sector that a client wrote. It may have been overwritten since.
struct StoredSector {
  uint64_t device_offset = 0;
  uint64_t disk_offset = 0;
  /// See `StampHeader`.
  uint64_t disk_key = 0;
  check::SectorValue value = check::kZeroValue;
};

/// Returns the client sector at `device_offset`, if one is there.
std::optional<StoredSector> read_stored_sector(const SimDevice& device, uint64_t device_offset);
/// Returns the durable client sectors by ascending device offset.
std::vector<StoredSector> list_stored_sectors(const SimDevice& device);
/// Returns the device offset of the header of the commit that holds the first stored sector. If
/// recovery does not read that commit, returns the offset of the first one that it reads.
uint64_t find_first_commit(const SimDevice& device);
/// Makes the first page of the commit at `offset` and of its trailer unreadable, or readable again.
void set_commit_unreadable(SimDevice& device, uint64_t offset, bool is_unreadable = true);
/// Returns device ranges of the log's last commit or seal: its header with the first records, all
/// of it, each of its blocks, and then the start of its mirror if it has one.
std::vector<ByteRange> list_log_tail(const SimDevice& device);
/// Returns the device offsets of the index nodes that have one page, in live runs or not.
std::vector<uint64_t> list_index_nodes(const SimDevice& device);
/// Flips one bit. `list_stored_sectors` omits the sector afterwards.
void corrupt_sector(SimDevice& device, const StoredSector& sector);

/// Reads all of `disk` from the store of each complete member and adds the reads to its history,
/// so that the checks cover the copies that no client happened to read. Requires that no write is
/// pending or in doubt. Returns the number of fragments that could not be read.
uint64_t read_every_copy(SimCluster& cluster, SimDisk& disk);

}  // namespace flowdisk::sim
