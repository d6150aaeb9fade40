// The revocations that a server has read from etcd. They are saved in its store, because a metadata
// restore has no other source for those that followed the backup.
//
// A revocation's layer table, and the revocation of a snapshot's reader, are saved in the
// `LayerRegistry`.
#pragma once

#include <absl/container/btree_map.h>

#include "protocol/cluster_map.pb.h"
#include "server/requests/session_history.h"

namespace flowdisk {

class RevocationTable {
 public:
  RevocationTable(BlockStore& store, SessionHistory& history);

  void add_revocation(const pb::Revocation& revocation);
  /// Drops the data of the purged disks. Saves the other revocations as far as the log has room.
  /// Every revocation up to `sequence` must have been added.
  void save_revocations(uint64_t sequence);
  /// Returns a sequence number up to which the store has every revocation.
  uint64_t get_saved_sequence() const { return store_.get_revocation_sequence(); }

  /// Returns 0 for a disk without a revocation.
  uint32_t get_minimum_attach_epoch(DiskId disk) const {
    return get_entry(disk).minimum_attach_epoch;
  }
  bool is_revoked(DiskId disk, uint32_t attach_epoch, const pb::DiskView& view) const;
  bool is_purged(DiskId disk) const;
  /// See `pb::DiskRecord::deletion_count`.
  uint32_t get_deletion_count(DiskId disk) const { return get_entry(disk).deletion_count; }
  /// See `pb::DiskRecord::migration_epoch`.
  uint32_t get_migration_epoch(DiskId disk) const { return get_entry(disk).migration_epoch; }

 private:
  void add_revoked_reader(const pb::Revocation& revocation);
  StoredRevocation get_entry(DiskId disk) const;

  BlockStore& store_;
  SessionHistory& history_;
  absl::btree_map<DiskId, StoredRevocation> unsaved_entries_;
};

}  // namespace flowdisk
