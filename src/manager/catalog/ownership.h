// Moves the ownership of a disk between hosts.
#pragma once

#include "manager/catalog/catalog_writer.h"
#include "manager/peers/attachment_feed.h"

namespace flowdisk {

/// Returns the owner and then the standby host, as far as the disk has them.
std::vector<std::string> list_export_hosts(const pb::DiskRecord& disk);

/// Adds the hosts that export `before` and not `disk` to `fenced_hosts`.
void record_fenced_hosts(const pb::DiskRecord& before, pb::DiskRecord& disk);
/// Returns true if `host` was among the `fenced_hosts`.
bool remove_fenced_host(pb::DiskRecord& disk, const std::string& host);
/// Adds `host` to the `fenced_image_hosts` if it is fenced. Returns true if `disk` has changed.
bool record_fenced_image(pb::DiskRecord& disk, const std::string& host);
/// Returns true if `host` was among the `fenced_image_hosts`.
bool remove_fenced_image(pb::DiskRecord& disk, const std::string& host);
/// For a record that takes the place of `disk`, whose former hosts still know its name.
void copy_fenced_hosts(const pb::DiskRecord& disk, pb::DiskRecord& successor);

using DetachedExports = google::protobuf::RepeatedPtrField<pb::DiskRecord::DetachedExport>;

/// Replaces the entry of `host`, or the oldest one if `exports` is full.
void record_detached_export(DetachedExports& exports, const std::string& host, uint64_t generation);
/// Keeps the hosts' reports from recovering an export of `host` that is older than `revision`. An
/// empty `host` selects all but the owner. Returns true if `disk` has changed.
bool record_detachment_since_restore(pb::DiskRecord& disk, const std::string& host,
                                     uint64_t revision);

/// Returns true if `record_detachment_since_restore` has recorded `host` after `revision`.
bool has_detachment_after(const pb::DiskRecord& disk, const std::string& host, uint64_t revision);

/// See `pb::DiskRecord::migration_epoch`. A manager of release 88abd4d does not raise it.
inline bool is_migration_open(uint32_t migration_epoch) { return migration_epoch % 2 == 1; }
/// Ends every earlier migration, also one that a restored record lacks, and begins one if `disk`
/// has a standby host. The servers learn of it from the next revocation.
void raise_migration_epoch(pb::DiskRecord& disk);

/// Ends the restored ownership too, so the caller must have passed `restore_guard.h`.
void advance_attach_epoch(pb::DiskRecord& disk);
/// Makes `host` the owner under a new attach epoch, and ends any migration. The standby host keeps
/// its export. Any other host gets a new one, whose generation is `revision`.
void assign_owner(pb::DiskRecord& disk, std::string host, uint64_t revision);

/// During a live migration, gives the disk to whichever of its two hosts has a request waiting.
/// The first write of the destination revokes the write access of the source.
class MigrationArbiter {
 public:
  using DiskPredicate = std::function<bool(const pb::DiskRecord&)>;

  /// A disk changes its owner only while `is_transferable` holds for it.
  MigrationArbiter(EventLoop& loop, Catalog& catalog, CatalogWriter& writer, const PeerTable& peers,
                   const AttachmentFeed& feed, DiskPredicate is_transferable);

  /// Ignores a request that cannot be granted yet. The host repeats it.
  void handle_request(const std::string& host, const pb::OwnershipRequest& request);

 private:
  bool can_grant(const pb::DiskRecord* disk, const std::string& host,
                 const pb::OwnershipRequest& request) const;

  EventLoop& loop_;
  const Catalog& catalog_;
  CatalogWriter& writer_;
  const PeerTable& peers_;
  const AttachmentFeed& feed_;
  const DiskPredicate is_transferable_;
  const Time start_time_ = loop_.now();
  /// By migrating disk: the earliest time of its next transfer.
  std::map<DiskId, Time> next_transfer_times_;
  /// Each has one operation in `writer_`.
  DiskIdSet queued_disks_;
};

}  // namespace flowdisk
