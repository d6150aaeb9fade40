// The disks attached to this host. Follows the manager's updates and answers them.
#pragma once

#include <absl/container/btree_map.h>

#include <deque>
#include <list>
#include <memory>
#include <set>

#include "host/attached_disk.h"
#include "host/replay_handover.h"
#include "replication/joint_freeze.h"

namespace flowdisk::host {

class DiskTable {
 public:
  using DiskMap = absl::btree_map<DiskId, std::unique_ptr<AttachedDisk>>;

  /// Sets `context.report_status`.
  DiskTable(HostContext& context, ReplayHandover& handover);

  /// Adds the disks of the state file at once, and starts them through `HostContext::pacer`.
  void restore_disks(const pb::HostState& state);
  void store_retired_names(pb::HostState& state) const;
  /// Reports every disk's status and the state file's problem.
  void report_statuses();
  /// Applies each change as a task of `HostContext::pacer`.
  void apply_update(const pb::AttachmentUpdate& update);
  /// Answers the manager.
  void freeze_layers(const pb::FreezeRequest& request);
  const DiskMap& get_disks() const { return disks_; }
  /// The latest first.
  const std::deque<pb::AttachmentStatus>& get_releases() const { return releases_; }

 private:
  using StatusMap = absl::btree_map<DiskId, pb::AttachmentStatus>;

  /// See the constructor of `AttachedDisk`.
  AttachedDisk& add_disk(const pb::StoredDisk& stored, bool may_be_resumed);
  void apply_attachment(const pb::Attachment& attachment, bool may_be_resumed);
  void release_disk(DiskId id);
  /// Call it before the export of `disk` ends.
  void retire_export_name(AttachedDisk& disk);
  void queue_status(pb::AttachmentStatus status);
  void flush_statuses();
  void send_statuses(StatusMap statuses, bool is_durable);

  HostContext& context_;
  ReplayHandover& handover_;
  DiskMap disks_;
  /// See `pb::HostState::retired_export_names`.
  std::set<std::string> retired_names_;
  /// The latest releases, for a manager that asks again.
  std::deque<pb::AttachmentStatus> releases_;
  /// The lowest revision that a restart can find in the state file.
  absl::btree_map<DiskId, uint64_t> saved_revisions_;
  StatusMap unsent_statuses_;
  /// Causes a report even without a status.
  bool is_report_due_ = false;
  bool is_flushing_ = false;
  Timer flush_timer_;
  std::list<std::optional<JointFreeze>> freezes_;
  /// Guards the tasks of the updates since the latest complete one.
  std::optional<Lifetime> pending_updates_{std::in_place};
};

}  // namespace flowdisk::host
