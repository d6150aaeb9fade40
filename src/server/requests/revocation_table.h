// The revocations that a server has read from etcd. They are saved in its store, because a metadata
// restore has no other source for those that followed the backup.
//
// A revocation is saved as the fence of the complement of its disk's id, which every release keeps.
// Its layer table, and the revocation of a snapshot's reader, are saved in the `LayerRegistry`.
#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include "protocol/cluster_map.pb.h"
#include "server/requests/session_history.h"

namespace flowdisk {

/// Returns true if `fence` is a saved revocation, and not a session.
bool is_saved_revocation(Session fence);

class RevocationTable {
 public:
  RevocationTable(BlockStore& store, SessionHistory& history);

  void add_revocation(const pb::Revocation& revocation);
  /// Drops the data of the purged disks. Saves the other revocations as far as the log has room.
  /// Every revocation up to `sequence` must have been added.
  void save_revocations(uint64_t sequence);
  /// Returns a sequence number up to which the store has every revocation.
  uint64_t get_saved_sequence() const;

  /// Returns 0 for a disk without a revocation.
  uint32_t get_minimum_attach_epoch(DiskId disk) const { return get_entry(disk).attach_epoch; }
  bool is_revoked(DiskId disk, uint32_t attach_epoch, const pb::DiskView& view) const;
  bool is_purged(DiskId disk) const;
  /// See `pb::DiskRecord::deletion_count`.
  uint32_t get_deletion_count(DiskId disk) const;
  /// See `pb::DiskRecord::migration_epoch`.
  uint32_t get_migration_epoch(DiskId disk) const;

 private:
  void add_revoked_reader(const pb::Revocation& revocation);
  Session get_entry(DiskId disk) const;
  void raise_entry(DiskId disk, uint32_t epoch, uint32_t deletion_count);

  BlockStore& store_;
  SessionHistory& history_;
  /// In their saved form, in which a later revocation is not lower.
  absl::flat_hash_map<DiskId, Session> entries_;
  absl::btree_set<DiskId> unsaved_disks_;
};

}  // namespace flowdisk
