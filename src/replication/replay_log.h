// The acknowledged writes that a rollback of a store could still remove unnoticed, because one of
// their servers has not recorded its position in etcd since. The log keeps no data.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/container/inlined_vector.h>
#include <absl/functional/function_ref.h>

#include <span>
#include <vector>

#include "protocol/cluster_map.pb.h"
#include "protocol/frame.h"
#include "replication/dropped_writes.h"
#include "replication/replay_record.h"

namespace flowdisk {

struct LoggedWrite {
  /// One server's acknowledgement.
  struct Copy {
    ServerId server = 0;
    bool was_complete = false;
    /// No rollback of this server can remove the write unnoticed any more.
    bool is_settled = false;
    uint64_t incarnation = 0;
    /// `WritePosition::durable_sequence` of the reply.
    uint64_t durable_sequence = 0;
  };

  ReplayRecord record;
  /// The members in `record.group_epoch`. Empty for a write of another process or host, which is
  /// replayed in any case.
  absl::InlinedVector<Copy, 2> copies;
  /// Every copy has durably confirmed the session's lower sequences. 0 if that is unknown.
  uint64_t watermark = 0;
  /// Keeps `record` in the persistent memory, also during a replay.
  ReplayRecordTable::Slot slot;
};

/// Returns true if one process has been a complete member since it acknowledged `write`. Every
/// other complete member has then been compared with a copy that had the write.
bool has_continuous_copy(const pb::ClusterMap& map, const LoggedWrite& write);

class ReplayLog {
 public:
  /// Takes over the writes that the previous process has left.
  explicit ReplayLog(const ReplayLogConfig& config = {});
  ReplayLog(const ReplayLog&) = delete;
  ReplayLog& operator=(const ReplayLog&) = delete;
  ~ReplayLog() { records_.close(); }

  /// Records a reply of `member`, and returns its copy. `map` has the group epoch of that reply.
  LoggedWrite::Copy record_reply(const pb::ClusterMap& map, const pb::Member& member,
                                 WritePosition position);
  /// Does nothing unless `map` names that process of `server`.
  void raise_recorded_position(const pb::ClusterMap& map, ServerId server, uint64_t incarnation,
                               uint64_t sequence);
  void add_write(LoggedWrite write);
  /// Finds the writes that need a replay. Precedes the first request under `map`.
  void handle_map(const pb::ClusterMap& map);
  /// Removes and returns the writes of `disk` that need a replay, because a server has restarted or
  /// left their group before its position was recorded.
  std::vector<LoggedWrite> take_suspect_writes(const pb::ClusterMap& map, DiskId disk);
  /// Takes back a write whose replay is unfinished.
  void return_suspect_write(LoggedWrite write);
  /// Adds writes of another process or host. Each replaces an earlier entry of the same write.
  void import_records(std::span<const ReplayRecord> records);
  /// Makes the session under `attach_epoch` replay the encoded `writes` of the disk's former owner.
  /// Only those that this host has reported may be of that attach epoch.
  void import_writes(DiskId disk, uint32_t attach_epoch, std::string_view writes,
                     bool is_from_this_host = false);
  /// Does not affect the writes that `take_suspect_writes` has returned.
  void erase_records(const absl::flat_hash_set<ReplayRecordKey>& keys);
  /// Includes the writes that `take_suspect_writes` has returned, as does the next function.
  std::vector<ReplayRecord> list_records(absl::FunctionRef<bool(DiskId)> is_selected) const;
  /// Returns the writes that need a replay, or will if the servers that `has_failed` selects
  /// restart or leave. `map` may be null.
  std::vector<ReplayRecord> list_at_risk_records(const pb::ClusterMap* map,
                                                 absl::FunctionRef<bool(ServerId)> has_failed);
  /// Drops the writes that etcd covers. Returns the server processes in `map` whose
  /// position it still lacks for one of the others, ascending.
  std::vector<ServerId> list_unrecorded_servers(const pb::ClusterMap& map);
  /// Returns true if writes of `disk` that the log has dropped have that verdict.
  bool has_dropped_writes(const pb::ClusterMap& map, DiskId disk, RollbackVerdict verdict) const;
  /// Returns true if the rollback of a down server, on which a group depends, could remove one.
  bool has_dropped_writes_on_down_holder(const pb::ClusterMap& map, DiskId disk) const;
  /// See `ReplayRecordTable::restore_copies`.
  void restore_persistent_copies() { records_.restore_copies(); }
  /// Returns true while too few of the writes are confirmed, or this host's own, to be dropped.
  bool is_over_limit() const { return writes_.size() > max_write_count_; }
  size_t get_write_count() const { return writes_.size(); }

 private:
  static constexpr size_t kMinPruneCount = 256;

  struct RecordedPosition {
    uint64_t incarnation = 0;
    uint64_t sequence = 0;
  };

  /// The disk, the server and its incarnation.
  using DroppedKey = std::tuple<DiskId, uint64_t, uint64_t>;
  struct DroppedEntry {
    DroppedWrites writes;
    ReplayRecordTable::Slot slot;
  };

  bool is_recorded(uint64_t server, uint64_t incarnation, uint64_t sequence) const;
  std::vector<DroppedWrites> list_dropped_writes(DiskId disk) const;
  void erase_recorded_writes();
  /// Also enforces `max_write_count_`.
  void prune_writes();
  void erase_overwritten_writes();
  /// Drops only writes that their servers have confirmed, because they restore no others.
  void drop_oldest_writes(size_t count);
  /// Keeps the entry with the highest sequence.
  void add_dropped_writes(const DroppedWrites& writes);
  /// Erases the entries of `dropped_writes_` on which no read depends any more.
  void erase_checked_entries(const pb::ClusterMap& map);

  const size_t max_write_count_;
  ReplayRecordTable records_;
  absl::btree_map<DroppedKey, DroppedEntry> dropped_writes_;
  /// Oldest first.
  std::vector<LoggedWrite> writes_;
  /// Indexed by server.
  std::vector<RecordedPosition> recorded_positions_;
  /// Includes each disk that has a suspect write.
  absl::flat_hash_set<DiskId> suspect_disks_;
  /// False only if no write is at risk as long as every up server is reachable.
  bool may_have_risk_ = true;
  /// The size of `writes_` at which it is pruned next.
  size_t prune_count_ = 0;
};

}  // namespace flowdisk
