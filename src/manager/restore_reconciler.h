// After a metadata restore, brings the catalog up to date with the attachments that hosts hold.
//
// A token proves that a manager attached the disk to the host under that epoch. No new token is
// issued, so a host with an outdated attachment cannot fence the disk's real owner.
//
// A host that lacks a disk may have lost its state file, or failed to write it. An owner is
// therefore removed only if it remembers the release, or a server knows a revocation or a later
// owner.
#pragma once

#include "manager/attachment_feed.h"
#include "manager/catalog_writer.h"
#include "manager/orphan_table.h"

namespace flowdisk {

class RestoreReconciler {
 public:
  /// `restore_epoch` is 0 if the metadata was never restored.
  RestoreReconciler(const Catalog& catalog, CatalogWriter& writer, PeerTable& peers,
                    AttachmentFeed& feed, OrphanTable& orphans, std::string manager_name,
                    std::string secret, uint32_t restore_epoch);

  /// Starts the host's feed, after reconciling its inventory if the metadata was restored.
  void handle_host_connected(const std::string& host);
  void handle_inventory(const std::string& host, const pb::Inventory& inventory);
  /// Repeats the revocations that a server has seen after the backup.
  void handle_orphan_report(const pb::OrphanReport& report);

  uint32_t get_restore_epoch() const { return restore_epoch_; }
  /// Returns true if `host` is connected, and later catalog changes see its attachments.
  bool has_inventory(const std::string& host) const;

 private:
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
  /// Returns true if `attachment` shows a later state of a migration in the record's attach epoch.
  bool has_newer_migration(const pb::Attachment& attachment, const std::string& host,
                           const pb::DiskRecord& disk) const;
  /// Returns the record of a disk that was created after the backup, or nothing.
  std::optional<pb::DiskRecord> recover_disk(const pb::Attachment& attachment) const;

  const Catalog& catalog_;
  CatalogWriter& writer_;
  PeerTable& peers_;
  AttachmentFeed& feed_;
  OrphanTable& orphans_;
  const std::string manager_name_;
  const std::string secret_;
  const uint32_t restore_epoch_;
  std::set<std::string> awaited_hosts_;
  /// Their inventories wait in `writer_`, behind changes that must not rely on them.
  std::multiset<std::string> queued_hosts_;
};

}  // namespace flowdisk
