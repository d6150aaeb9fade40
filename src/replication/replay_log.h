// The acknowledged writes that a rollback of a store could still remove unnoticed, because one of
// their servers has not recorded its position in etcd since. The log keeps no data.
#pragma once

#include <absl/container/flat_hash_set.h>
#include <absl/container/inlined_vector.h>

#include <vector>

#include "placement/striping.h"
#include "protocol/cluster_map.pb.h"
#include "protocol/frame.h"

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

  DiskId disk = 0;
  Striping::Location location;
  Version version;
  bool is_zero = false;
  /// In which `copies` were the members.
  Epoch group_epoch = 0;
  absl::InlinedVector<Copy, 2> copies;
};

class ReplayLog {
 public:
  /// About 30 MiB, and over 1 s of a host's writes. It is reached only while servers cannot write
  /// to etcd. The oldest writes are then dropped.
  static constexpr size_t kMaxWriteCount = 1 << 18;

  /// Records a reply of `member`, and returns its copy. `map` has the group epoch of that reply.
  LoggedWrite::Copy record_reply(const pb::ClusterMap& map, const pb::Member& member,
                                 WritePosition position);
  void add_write(LoggedWrite write);
  /// Finds the writes that need a replay. Precedes the first request under `map`.
  void handle_map(const pb::ClusterMap& map);
  /// Removes and returns the writes of `disk` that the members in `map` may lack, because a server
  /// that acknowledged them has restarted.
  std::vector<LoggedWrite> take_suspect_writes(const pb::ClusterMap& map, DiskId disk);
  /// Takes back a write whose replay is unfinished.
  void return_suspect_write(LoggedWrite write);
  size_t get_write_count() const { return writes_.size(); }

 private:
  static constexpr size_t kMinPruneCount = 256;

  struct RecordedPosition {
    uint64_t incarnation = 0;
    uint64_t sequence = 0;
  };

  void prune_writes();

  /// Oldest first.
  std::vector<LoggedWrite> writes_;
  /// Indexed by server.
  std::vector<RecordedPosition> recorded_positions_;
  /// Includes each disk that has a suspect write.
  absl::flat_hash_set<DiskId> suspect_disks_;
  /// The size of `writes_` at which it is pruned next.
  size_t prune_count_ = kMinPruneCount;
};

}  // namespace flowdisk
