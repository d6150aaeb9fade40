// Answers `pb::AttachmentStatus::needs_new_attach_epoch`. The owner keeps its export.
#pragma once

#include "manager/catalog/catalog_writer.h"
#include "manager/catalog/metadata_restore.h"
#include "manager/peers/attachment_feed.h"

namespace flowdisk {

/// Returns the lowest attach epoch that the owner of `disk` may be using. Its revocation would fail
/// the writes of an owner that has not yet received its renewal. Without an owner, it is the next.
inline uint32_t get_oldest_owner_epoch(const pb::DiskRecord& disk) {
  if (disk.host().empty()) {
    return disk.attach_epoch() + 1;
  }
  return disk.renewed_attach_epoch() == disk.attach_epoch() ? get_previous_attach_epoch(disk)
                                                            : disk.attach_epoch();
}

/// Returns `stored` with the next attach epoch, and the same hosts and exports.
pb::DiskRecord renew_attach_epoch(const pb::DiskRecord& stored);

class EpochRenewer {
 public:
  EpochRenewer(const Catalog& catalog, CatalogWriter& writer, const AttachmentFeed& feed)
      : catalog_(catalog), writer_(writer), feed_(feed) {}

  /// Call it after `AttachmentFeed::handle_report`.
  void handle_report(const pb::AttachmentStatusReport& report);

 private:
  bool needs_renewal(const pb::DiskRecord* disk) const;
  void plan_renewals(CatalogChange& change);

  const Catalog& catalog_;
  CatalogWriter& writer_;
  const AttachmentFeed& feed_;
  /// Unless it is empty, one operation waits in `writer_`.
  std::set<DiskId> pending_disks_;
};

}  // namespace flowdisk
