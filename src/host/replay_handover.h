// Keeps the replay log available beyond this process and beyond a disk's attachment. The writes of
// a released disk go to the manager. The writes that are at risk, because their servers have
// failed, also go to the state file, or to the manager if that cannot be saved, or else to the
// servers. See journal/STALE-22-replay-log-ends-with-leader.md and
// journal/STALE-23-replay-log-losses.md.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/functional/function_ref.h>

#include "host/host_context.h"
#include "replication/replay_record.h"

namespace flowdisk::host {

class ReplayHandover {
 public:
  /// See `ReplayLogConfig` for `on_final_records_unneeded`.
  ReplayHandover(HostContext& context, std::string host_name,
                 std::function<void()> on_final_records_unneeded);

  /// Returns all records.
  std::string encode_log() const;
  void restore_writes(const pb::HostState& state);
  void store_writes(pb::HostState& state) const { state.set_at_risk_writes(at_risk_writes_); }

  /// Precedes the use of each new or changed attachment.
  void handle_attachment(const pb::Attachment& attachment);
  /// Follows the end of the export and the session of `disk`.
  void handle_release(DiskId disk);
  void handle_manager_connected();
  /// Sends the manager those writes of the released and standby disks that it lacks.
  void report_writes();
  /// Sends the manager those writes of the owned `disks` that it lacks, before their detachment.
  void report_detaching_disks(const absl::flat_hash_set<DiskId>& disks);
  void handle_acknowledgement(const pb::ReleasedWritesAcknowledgement& acknowledgement);
  /// Takes over writes of a disk's former owner.
  void import_batch(const pb::ReleasedWrites& batch);

 private:
  /// What the current connection to the manager has carried of one disk's writes.
  struct Report {
    absl::flat_hash_map<ReplayRecordKey, uint32_t> batch_ids;
    absl::flat_hash_set<uint32_t> acknowledged_ids;
    /// Includes the batches that a later one has replaced in `batch_ids`.
    absl::btree_set<uint32_t> sent_ids;
    bool is_at_risk = false;
  };
  /// A batch for the servers. None acknowledges it, so it goes to each in turn.
  struct Upload {
    pb::UnsavedWrites writes;
    int tick_count = 0;
    /// The latest receiver.
    ServerId server = 0;
  };
  struct Attachment {
    uint32_t attach_epoch = 0;
    bool is_standby = false;

    bool operator==(const Attachment&) const = default;
  };

  bool has_failed(const pb::ClusterMap& map, ServerId server) const;
  std::vector<ReplayRecord> list_at_risk_records();
  /// Selects among those of `at_risk_writes_` that are of owned disks.
  absl::btree_map<DiskId, std::vector<ReplayRecord>> list_unsaved_records(
      absl::FunctionRef<bool(const ReplayRecord&)> is_selected) const;
  void probe_servers();
  void report_disk(DiskId disk, std::vector<ReplayRecord> records, bool is_at_risk);
  /// Lets the manager forget the batches of `report`, because etcd covers all their writes.
  void withdraw_batches(DiskId disk, const Report& report);
  /// Sets the records and the id of each copy of `header`. Returns the ids.
  std::vector<uint32_t> send_batches(const pb::ReleasedWrites& header,
                                     std::vector<ReplayRecord> records, Report& report);
  void queue_acknowledgement(DiskId disk, uint32_t batch_id);
  /// Sends the manager those of them that it lacks.
  void report_unsaved_writes();
  /// Sends the same writes to the servers instead.
  void upload_unsaved_writes();
  void save_at_risk_writes();
  void handle_tick();

  HostContext& context_;
  ReplayLog* const log_;
  const std::string host_name_;
  std::function<void()> on_final_records_unneeded_;
  absl::btree_map<DiskId, Attachment> attachments_;
  /// Includes each disk that has logged writes and that this host does not own.
  absl::btree_map<DiskId, Report> reports_;
  /// Of `report_unsaved_writes`.
  absl::btree_map<DiskId, Report> owner_reports_;
  /// Of `report_detaching_disks`.
  absl::btree_map<DiskId, Report> detachment_reports_;
  std::vector<Upload> uploads_;
  absl::flat_hash_set<ReplayRecordKey> uploaded_keys_;
  /// Of the batches that the manager keeps for this host. Sent once the state file has every write
  /// that is at risk.
  std::vector<pb::ControlMessage> unsent_acknowledgements_;
  /// They have left a probe unanswered for a whole tick.
  absl::flat_hash_set<ServerId> silent_servers_;
  std::string at_risk_writes_;
  int pending_save_count_ = 0;
  /// A save is due even if `at_risk_writes_` is unchanged.
  bool needs_save_ = on_final_records_unneeded_ != nullptr;
  Timer tick_timer_{context_.loop, [this] { handle_tick(); }};
};

}  // namespace flowdisk::host
