// Tells each host its attachments, and tracks what the hosts have acknowledged.
#pragma once

#include <list>
#include <optional>

#include "manager/catalog/catalog.h"
#include "manager/peers/limit_window_table.h"
#include "manager/peers/peer_table.h"
#include "manager/peers/released_write_table.h"
#include "manager/pool/upgrade_control.h"

namespace flowdisk {

class AttachmentFeed {
 public:
  AttachmentFeed(EventLoop& loop, Catalog& catalog, PeerTable& peers, const UpgradeControl& upgrade,
                 ReleasedWriteTable& released_writes, std::string secret);

  /// Sends the host its attachments, and from then on their changes.
  void handle_host_connected(const std::string& host);
  void handle_host_disconnected(const std::string& host);
  /// Ignores statuses of disks that are not, and were not last, attached to `host`.
  void handle_report(const std::string& host, const pb::AttachmentStatusReport& report);
  /// Sends the attachment to the disk's owner again, after the released writes that it lacks.
  void repeat_attachment(DiskId disk);

  /// Sends `pb::Attachment::is_detaching` to `hosts` before this call returns. Calls may overlap,
  /// and each needs its `end_detachment`.
  void begin_detachment(DiskId disk, const std::vector<std::string>& hosts);
  void end_detachment(DiskId disk, const std::vector<std::string>& hosts);

  /// Returns what `node` needs for a session under the disk's attach epoch.
  pb::Attachment describe_session(const pb::DiskRecord& disk, const std::string& node) const;
  /// Returns the latest status from the disk's host or standby host, or null.
  const pb::AttachmentStatus* find_status(const pb::DiskRecord& disk,
                                          const std::string& host) const;
  /// Returns true if the owner serves the disk with `revision` or a later one.
  bool is_serving(const pb::DiskRecord& disk, uint64_t revision) const;
  /// The same for an attached disk and any revision. Cheap enough for a scan of all flows.
  bool is_serving(DiskId disk) const { return !unserved_disks_.contains(disk); }
  /// Returns true if no host can be enforcing an earlier policy.
  bool is_policy_enforced(const pb::DiskRecord& disk) const;
  /// Returns true while the previous owner has yet to confirm its release, for a bounded time.
  bool is_release_pending(DiskId disk) const;
  /// Returns true if the host that had `disk` before its detachment, or before its present owner,
  /// has confirmed its release.
  bool is_former_owner_released(const pb::DiskRecord& disk) const;
  /// Gives `host` more time for its pending release. See `pb::ControlMessage::drain_progress`.
  void extend_release(const std::string& host, const pb::DiskEpoch& progress);
  /// Returns the lead (see `RateBudget`) with which the last host of the detached `disk` has
  /// confirmed its release, or nothing if it has not.
  std::optional<Duration> find_released_lead(const pb::DiskRecord& disk) const;
  /// Calls `observer` with each disk whose previous host has just confirmed its release.
  void set_release_observer(Callback<void(const pb::DiskRecord&)> observer) {
    release_observer_ = std::move(observer);
  }
  /// Returns, by host, why its agent could not use its state file at its latest report.
  const NameMap<std::string>& get_state_problems() const { return state_problems_; }

  /// Calls `on_done(true)` once `condition` holds, or `on_done(false)` after `timeout`. The
  /// condition is evaluated after each status and periodically. The caller bounds the waits.
  void wait_until(Callback<bool()> condition, Duration timeout, Callback<void(bool)> on_done);

 private:
  struct DiskState {
    /// At most the two hosts of the record.
    NameMap<pb::AttachmentStatus> statuses;
    /// The host that is expected to release the disk, and until when.
    std::string releasing_host;
    Time release_deadline;
    /// The latest epoch that ended while its owner still waited for a release.
    std::optional<uint32_t> unused_attach_epoch;
    uint32_t released_attach_epoch = 0;
    std::string limiter_state;
  };
  struct Waiter {
    Callback<bool()> condition;
    Time deadline;
    Callback<void(bool)> on_done;
  };

  void handle_disk_changed(const pb::DiskRecord* before, const pb::DiskRecord* after);
  void handle_status(const std::string& host, const pb::AttachmentStatus& status);
  void update_unserved_disks(const pb::DiskRecord& disk);
  void end_release(DiskId disk);
  void mark_changed(const std::string& host, DiskId disk);
  /// Returns true if the owner of `disk` waits for a release, and so has never had its token.
  bool is_token_held(const pb::DiskRecord& disk) const;
  void add_attachment(pb::AttachmentUpdate& update, const pb::DiskRecord& disk,
                      const std::string& host) const;
  void flush_changes();
  void run_waiters();

  EventLoop& loop_;
  const Catalog& catalog_;
  PeerTable& peers_;
  const UpgradeControl& upgrade_;
  ReleasedWriteTable& released_writes_;
  const std::string secret_;
  absl::flat_hash_map<DiskId, DiskState> states_;
  LimitWindowTable limit_windows_{loop_, catalog_};
  /// The attached disks that their owner does not serve.
  DiskIdSet unserved_disks_;
  /// The hosts that got a complete update on their current connection.
  std::set<std::string> updated_hosts_;
  NameMap<DiskIdSet> changed_disks_;
  NameMap<std::string> state_problems_;
  std::set<std::pair<Time, DiskId>> release_deadlines_;
  std::multiset<std::pair<DiskId, std::string>> detaching_exports_;
  std::list<Waiter> waiters_;
  Callback<void(const pb::DiskRecord&)> release_observer_ = [](const pb::DiskRecord&) {};
  Timer flush_timer_{loop_, [this] { flush_changes(); }};
  Timer waiter_timer_{loop_, [this] { run_waiters(); }};
};

}  // namespace flowdisk
