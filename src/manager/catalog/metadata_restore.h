// Turns a backup of the metadata into entries that are safe to write into an empty store.
#pragma once

#include <set>
#include <string_view>
#include <vector>

#include "base/error.h"
#include "protocol/catalog.pb.h"
#include "protocol/cluster_map.pb.h"
#include "runtime/metadata_store.h"

namespace flowdisk {

/// A backup is one read of this key range.
inline constexpr std::string_view kMetadataPrefix = "/flowdisk/";
inline constexpr std::string_view kMetadataPrefixEnd = "/flowdisk0";

/// Returns the entries in the order in which to write them into an empty store. The cluster
/// map comes last, so that nothing starts on a partial restore.
///
/// The pool has moved on since the backup. The map is therefore the newest of the backup's and
/// `server_maps`, which must hold the answer of every server that still has its store. New attach
/// epochs, disk revisions, leader epochs and revocation sequence numbers continue far above any
/// value in use. Existing sessions continue, and `RestoreReconciler` learns of them from the hosts.
/// The `lost_servers` are down in the map, and can return only with a blank store.
Result<std::vector<MetadataEntry>> prepare_restore(std::vector<MetadataEntry> backup,
                                                   const std::vector<pb::ClusterMap>& server_maps,
                                                   WallTime now,
                                                   const std::set<std::string>& lost_servers = {});

/// Fails if `lost_servers` may have acknowledged writes under a later map than `map`, which is the
/// newest of the other servers.
Result<> check_lost_servers(const pb::ClusterMap& map, std::set<std::string> lost_servers);

/// Returns true if the disk was restored, and no owner has been assigned since.
inline bool has_restored_owner(const pb::DiskRecord& disk) {
  return disk.attach_epoch() < disk.attach_epoch_floor();
}

/// The first attachment after a restore skips to the floor.
inline uint32_t get_previous_attach_epoch(const pb::DiskRecord& disk) {
  return disk.has_restored_attach_epoch() && disk.attach_epoch() == disk.attach_epoch_floor() + 1
             ? disk.restored_attach_epoch()
             : disk.attach_epoch() - 1;
}

/// Returns true if the disk's name dates from before a restore, and no attachment has used it
/// since.
inline bool has_restored_name(const pb::DiskRecord& disk) {
  return has_restored_owner(disk) && disk.restored_name_revision() != 0;
}

}  // namespace flowdisk
