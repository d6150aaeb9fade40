// Moves the ownership of a disk between hosts.
#pragma once

#include "manager/attachment_feed.h"
#include "manager/catalog_writer.h"

namespace flowdisk {

/// Returns the owner and then the standby host, as far as the disk has them.
std::vector<std::string> list_export_hosts(const pb::DiskRecord& disk);

/// Adds the hosts that export `before` and not `disk` to `fenced_hosts`.
void record_fenced_hosts(const pb::DiskRecord& before, pb::DiskRecord& disk);
/// Returns true if `host` was among the `fenced_hosts`.
bool remove_fenced_host(pb::DiskRecord& disk, const std::string& host);

using DetachedExports = google::protobuf::RepeatedPtrField<pb::DiskRecord::DetachedExport>;

/// Replaces the entry of `host`, or the oldest one if `exports` is full.
void record_detached_export(DetachedExports& exports, const std::string& host, uint64_t generation);
/// Keeps the hosts' reports from recovering an export of `host` that is older than `revision`. An
/// empty `host` selects all but the owner. Returns true if `disk` has changed.
bool record_detachment_since_restore(pb::DiskRecord& disk, const std::string& host,
                                     uint64_t revision);

/// Makes `host` the owner under a new attach epoch, and ends any migration. The standby host keeps
/// its export. Any other host gets a new one, whose generation is `revision`.
void assign_owner(pb::DiskRecord& disk, std::string host, uint64_t revision);

/// During a live migration, gives the disk to whichever of its two hosts has a request waiting.
/// The first write of the destination revokes the write access of the source.
class MigrationArbiter {
 public:
  MigrationArbiter(EventLoop& loop, Catalog& catalog, CatalogWriter& writer, const PeerTable& peers,
                   const AttachmentFeed& feed);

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
  const Time start_time_ = loop_.now();
  /// By migrating disk: the earliest time of its next transfer.
  std::map<DiskId, Time> next_transfer_times_;
  /// Each has one operation in `writer_`.
  DiskIdSet queued_disks_;
};

}  // namespace flowdisk
