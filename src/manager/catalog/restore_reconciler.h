// After a metadata restore, brings the catalog up to date with the attachments that hosts hold.
//
// A token proves that a manager attached the disk to the host under that epoch. No new token is
// issued, so a host with an outdated attachment cannot fence the disk's real owner.
//
// A host that lacks a disk may have lost its state file, or failed to write it. An owner is
// therefore removed only if it remembers the release, or a server knows a revocation or a later
// owner. A standby host has no token, and the servers' migration epoch shows whether it remains.
#pragma once

#include "manager/catalog/access_table.h"
#include "manager/catalog/catalog_writer.h"
#include "manager/catalog/orphan_table.h"
#include "manager/peers/attachment_feed.h"

namespace flowdisk {

class RestoreReconciler {
 public:
  /// `restore_epoch` is 0 if the metadata was never restored.
  RestoreReconciler(const Catalog& catalog, CatalogWriter& writer, PeerTable& peers,
                    AttachmentFeed& feed, OrphanTable& orphans, const AccessTable& access,
                    const PoolMonitor& pool, std::string manager_name, std::string secret,
                    uint32_t restore_epoch);

  /// Starts the host's feed, after reconciling its inventory if the metadata was restored.
  void handle_host_connected(const std::string& host);
  void handle_inventory(const std::string& host, const pb::Inventory& inventory);
  /// Ends the migrations that have ended after the backup. Call it after
  /// `AccessTable::handle_report`.
  void handle_access_report(const pb::AccessReport& report);
  /// Repeats the revocations that a server has seen after the backup.
  void handle_orphan_report(const pb::OrphanReport& report);

  uint32_t get_restore_epoch() const { return restore_epoch_; }
  /// Returns true if `host` is connected, and later catalog changes see its attachments.
  bool has_inventory(const std::string& host) const;

 private:
  /// Calls `revive_retired_disk` for each retired disk with a later attachment.
  void plan_revivals(const std::string& host, const pb::Inventory& inventory,
                     CatalogChange& change) const;
  void plan_reconciliation(const std::string& host, const pb::Inventory& inventory,
                           CatalogChange& change) const;
  /// Returns the recovered attachments whose disks have another name in the catalog, by their name.
  NameMap<const pb::Attachment*> list_misnamed_attachments(const std::string& host,
                                                           const pb::Inventory& inventory) const;
  /// Renames the disks that had given up the names of those attachments.
  void plan_name_releases(const std::string& host, const pb::Inventory& inventory,
                          CatalogChange& change) const;
  /// Gives the disks of those attachments the names that are free.
  void plan_name_recovery(const std::string& host, const pb::Inventory& inventory,
                          CatalogChange& change) const;
  /// Returns true if `stored` or a server has a later migration epoch than the record `migration`.
  bool has_migration_ended(const pb::DiskRecord& migration, const pb::DiskRecord& stored) const;
  /// Returns true if every server has reported, and `migration` has not ended.
  bool is_migration_confirmed(const pb::DiskRecord& migration, const pb::DiskRecord& stored) const;
  /// Returns true if `attachment` shows a later state of a migration, without a later attach epoch.
  bool has_newer_migration(const pb::Attachment& attachment,
                           const std::optional<pb::DiskRecord>& migration, const std::string& host,
                           const pb::DiskRecord& disk) const;
  /// Returns true if the servers show that the standby host of `reported` was not detached.
  bool can_promote_standby_host(const pb::DiskRecord& reported, const pb::DiskRecord& stored) const;
  /// `disk` has the ownership that a host has reported, as of `reported_revision`. Applies the
  /// later detachments, forced attachment and start of a migration that `stored` or the servers
  /// record.
  void repeat_later_commands(const pb::DiskRecord& stored, uint64_t reported_revision,
                             uint64_t revision, pb::DiskRecord& disk) const;
  /// Returns the record of a disk that was created after the backup, or nothing.
  std::optional<pb::DiskRecord> recover_disk(const pb::Attachment& attachment,
                                             const CatalogChange& change) const;
  /// Raises the size of `disk` to that of `attachment`.
  void adopt_size(const pb::Attachment& attachment, pb::DiskRecord& disk) const;
  /// Gives `disk` the rates of `attachment`, and its aggregated policy if the catalog has that.
  void adopt_policy(const pb::Attachment& attachment, pb::DiskRecord& disk) const;

  const Catalog& catalog_;
  CatalogWriter& writer_;
  PeerTable& peers_;
  AttachmentFeed& feed_;
  OrphanTable& orphans_;
  const AccessTable& access_;
  const PoolMonitor& pool_;
  const std::string manager_name_;
  const std::string secret_;
  const uint32_t restore_epoch_;
  std::set<std::string> awaited_hosts_;
  /// Their inventories wait in `writer_`, behind changes that must not rely on them.
  std::multiset<std::string> queued_hosts_;
};

}  // namespace flowdisk
