// Holds the replay log of a disk from its release until the next owner has acknowledged it. A log
// that may still be needed is always on a host of the disk's record, or in etcd. A batch that is at
// risk stays there. Any other is *provisional*: it stays until its source withdraws it or the pool
// has been settled, and its source repeats it to each leader. See
// journal/STALE-22-replay-log-ends-with-leader.md and journal/STALE-37-late-replay-log.md.
#pragma once

#include <map>
#include <set>

#include "manager/leadership.h"
#include "manager/peers/handover_window.h"
#include "manager/peers/peer_table.h"

namespace flowdisk {

class ReleasedWriteTable {
 public:
  ReleasedWriteTable(EventLoop& loop, MetadataStore& metadata, Leadership& leadership,
                     const Catalog& catalog, PeerTable& peers, HandoverWindow& window,
                     std::vector<pb::ReleasedWrites> stored_batches);

  /// Fails if `message` is malformed.
  Result<> add_batch(const std::string& host, const pb::ReleasedWrites& message);
  /// Every `RELEASED` status follows the host's whole log of that disk.
  void handle_status(const std::string& host, const pb::AttachmentStatus& status);
  /// Returns false while a host that has lost `disk` may still add writes to its log.
  bool has_every_log(const pb::DiskRecord& disk) const;
  /// Returns false while a batch of `disk` has yet to reach etcd or the next owner.
  bool is_log_durable(DiskId disk) const;
  /// Fails if the server `name` is down, and may have the only copy of a write that waits for its
  /// replay, here or on a host that is not connected.
  Result<> check_server_unneeded(const pb::ClusterMap& map, std::string_view name) const;
  /// Sends the disk's batches to its owner or sealer, once in each attach epoch unless
  /// `repeats_sent`.
  void send_batches(const pb::DiskRecord& disk, const Identity& receiver, bool repeats_sent);
  /// The source of a batch that is not at risk acknowledges it once its writes need no replay.
  void handle_acknowledgement(const std::string& host,
                              const pb::ReleasedWritesAcknowledgement& acknowledgement);

 private:
  /// The disk and the batch id.
  using Key = std::pair<DiskId, uint32_t>;
  struct Batch {
    /// Its `attach_epoch` is that of the latest receiver.
    pb::ReleasedWrites message;
    Time arrival_time;
    bool needs_storage = false;
    bool is_stored = false;
  };
  using BatchMap = std::map<Key, Batch>;

  /// Includes the deleted disks, because they can be recovered.
  const pb::DiskRecord* find_disk(DiskId id) const;
  bool may_hand_over(const pb::DiskRecord& disk, const std::string& host) const;
  /// Returns true if `host` has lost `disk`, and this table has had its whole log.
  bool has_handed_over(const pb::DiskRecord& disk, const std::string& host) const;
  /// Marks the batches of `host` as at risk, which then replace its unknown batch at `key`.
  void mark_batches_at_risk(const std::string& host, Key key);
  /// These two take over the batches that servers have stored for a host without a manager.
  void list_stored_keys();
  void adopt_batches(std::vector<MetadataEntry> keys);
  /// Evicts batches of `host` that are not at risk until `bytes` fit. Returns false if it cannot.
  bool reserve_bytes(const std::string& host, size_t bytes);
  void insert_batch(pb::ReleasedWrites message, bool is_stored);
  void set_needs_storage(BatchMap::value_type& entry, bool needs_storage);
  /// Returns false if etcd has no room for it.
  bool store_provisional_batch(BatchMap::value_type& entry);
  void review_provisional_batches();
  BatchMap::iterator erase_batch(BatchMap::iterator entry);
  void erase_purged_disks();
  void send_acknowledgement(const std::string& host, Key key);
  /// Tells the source of `batch` that it may forget it, unless that host owns the disk again.
  void release_source(const Batch& batch);
  void commit_dirty_keys();
  void handle_commit(Key key);

  EventLoop& loop_;
  MetadataStore& metadata_;
  Leadership& leadership_;
  const Catalog& catalog_;
  PeerTable& peers_;
  HandoverWindow& window_;
  BatchMap batches_;
  /// The disk and the source of each batch that has exceeded the limit of its host.
  std::set<std::pair<DiskId, std::string>> truncated_logs_;
  /// By source host.
  NameMap<size_t> host_bytes_;
  /// The result of `HandoverWindow::track_period` for each provisional batch.
  std::map<Key, uint64_t> provisional_periods_;
  /// Of the batches that need storage.
  size_t stored_bytes_ = 0;
  /// Each is to be put into etcd if its batch needs storage, and otherwise to be deleted.
  std::set<Key> dirty_keys_;
  bool is_committing_ = false;
  /// Of `list_stored_keys`. 0 while every disk's host has been connected for a while.
  int due_listing_count_ = 0;
  Timer commit_timer_{loop_, [this] { commit_dirty_keys(); }};
  Timer review_timer_{loop_, [this] { review_provisional_batches(); }};
  Timer purge_timer_{loop_, [this] { erase_purged_disks(); }};
  Timer adoption_timer_{loop_, [this] { list_stored_keys(); }};
  Lifetime lifetime_;
};

}  // namespace flowdisk
