// After a metadata restore, brings the catalog up to date with the attachments that hosts hold.
//
// A token proves that a manager attached the disk to the host under that epoch. No new token is
// issued, so a host with an outdated attachment cannot fence the disk's real owner.
#pragma once

#include "manager/attachment_feed.h"
#include "manager/catalog_writer.h"

namespace flowdisk {

class RestoreReconciler {
 public:
  /// `restore_epoch` is 0 if the metadata was never restored.
  RestoreReconciler(const Catalog& catalog, CatalogWriter& writer, PeerTable& peers,
                    AttachmentFeed& feed, std::string secret, uint32_t restore_epoch);

  /// Starts the host's feed, after reconciling its inventory if the metadata was restored.
  void handle_host_connected(const std::string& host);
  void handle_inventory(const std::string& host, const pb::Inventory& inventory);

 private:
  void plan_reconciliation(const std::string& host, const pb::Inventory& inventory,
                           CatalogChange& change) const;
  /// Returns the record of a disk that was created after the backup, or nothing.
  std::optional<pb::DiskRecord> recover_disk(const pb::Attachment& attachment) const;

  const Catalog& catalog_;
  CatalogWriter& writer_;
  PeerTable& peers_;
  AttachmentFeed& feed_;
  const std::string secret_;
  const uint32_t restore_epoch_;
  std::set<std::string> awaited_hosts_;
};

}  // namespace flowdisk
