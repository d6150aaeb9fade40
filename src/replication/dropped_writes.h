// What a full replay log keeps of the writes that it drops: for each disk and server process, the
// commit that covers them. That cannot be replayed, but the map shows whether a rollback has
// removed it. The servers then restore the writes (placement/unchecked_store.h). See
// journal/STALE-23-replay-log-losses.md.
#pragma once

#include <bit>

#include "protocol/cluster_map.pb.h"
#include "replication/replay_record.h"

namespace flowdisk {

/// Takes the slot of a `ReplayRecord`, whose fields of the same name have the same offsets.
struct DroppedWrites {
  DiskId disk = 0;
  uint64_t incarnation = 0;
  uint64_t server = 0;
  /// The highest `WritePosition::durable_sequence` of the writes.
  uint64_t sequence = 0;
  /// This and `session` are of the write with that sequence.
  Epoch group_epoch = 0;
  Session session;
  uint32_t reserved = 0;
  uint32_t attach_epoch = 0;
  uint16_t padding = 0;
  uint16_t format_version = ReplayRecord::kDroppedWritesFormatVersion;

  /// Requires `record.is_dropped_writes()`.
  static DroppedWrites decode(const ReplayRecord& record) {
    return std::bit_cast<DroppedWrites>(record);
  }
  ReplayRecord encode() const { return std::bit_cast<ReplayRecord>(*this); }
};

enum class RollbackVerdict : uint8_t {
  /// The map still names the process, or is older than the writes.
  kPending,
  /// The next process had the writes, or its join has marked its store as stale.
  kIntact,
  /// It lacked them, or the map no longer lists that restart.
  kSuspect,
  /// The same, and a store that may have had their other copy has been lost since.
  kLost,
};

RollbackVerdict check_rollback(const pb::ClusterMap& map, const DroppedWrites& writes);

}  // namespace flowdisk
