// The disks attached to this host. Follows the manager's updates and answers them.
#pragma once

#include <absl/container/btree_map.h>

#include <deque>
#include <memory>

#include "host/attached_disk.h"

namespace flowdisk::host {

class DiskTable {
 public:
  using DiskMap = absl::btree_map<DiskId, std::unique_ptr<AttachedDisk>>;

  /// Sets `context.report_status`.
  explicit DiskTable(HostContext& context);

  Result<> add_disk(const pb::StoredDisk& stored);
  void apply_update(const pb::AttachmentUpdate& update);
  const DiskMap& get_disks() const { return disks_; }

 private:
  void apply_attachment(const pb::Attachment& attachment);
  void release_disk(DiskId id);
  void queue_status(pb::AttachmentStatus status);
  void flush_statuses();

  HostContext& context_;
  DiskMap disks_;
  /// The latest releases, for a manager that asks again.
  std::deque<pb::AttachmentStatus> releases_;
  absl::btree_map<DiskId, pb::AttachmentStatus> unsent_statuses_;
  bool is_flushing_ = false;
  Timer flush_timer_;
};

}  // namespace flowdisk::host
