// Restores corrupt and unreadable extents from the same version on another server.
#pragma once

#include <absl/container/btree_set.h>

#include <array>
#include <map>
#include <memory>

#include "protocol/control.pb.h"
#include "server/sync/range_copier.h"

namespace flowdisk {

/// The unit of repair is a *chunk*: an aligned range of `kMaxFragmentBytes`. A *round* asks every
/// other server for its lost sectors. A chunk stays queued until it has none.
class RepairQueue {
 public:
  using UnrepairedList = google::protobuf::RepeatedPtrField<pb::UnrepairedData>;

  RepairQueue(const ServerContext& context, PeerLinks& links);

  /// Schedules the repair of the lost parts of `range`.
  void add_range(GroupId group, DiskId disk, ByteRange range);
  /// Pinned. Like `add_range`, ahead of the ranges for which no client waits. Returns false if
  /// every server has answered that it cannot supply one of its sectors.
  bool add_awaited_range(GroupId group, DiskId disk, ByteRange range);
  uint64_t get_repaired_count() const { return repaired_count_; }
  /// Of this server's own groups, as of at most a second ago.
  const UnrepairedList& get_unrepaired_data() const { return unrepaired_data_; }

 private:
  enum Priority : uint8_t { kAwaited, kNew, kRetry, kPriorityCount };

  struct Round {
    /// The servers left to ask, and the extents left to fetch from `source`. The last is the next.
    std::vector<ServerId> sources;
    std::vector<Extent> extents;
    ServerId source = 0;
    std::vector<ServerId> silent_servers;
    bool has_unconfirmed_error = false;
    RangePin pin;
    std::unique_ptr<RangeCopier> copier;
  };
  struct Repair {
    /// Null while the chunk is in `queues_[priority]`.
    std::unique_ptr<Round> round;
    Priority priority = kRetry;
    Time start_time;
    int failed_round_count = 0;
    /// What the latest round has left lost, and the servers that did not answer in it.
    std::vector<Extent> unrepaired_extents;
    std::vector<ServerId> silent_servers;
    /// A source has answered from a remembered media error, which may have ended.
    bool has_unconfirmed_error = false;
  };

  Repair& add_chunk(const StoredRange& chunk, Priority priority);
  void schedule_round(const StoredRange& chunk, Repair& repair, Priority priority, Duration delay);
  /// Queues the markers that a synchronization has copied, or that an earlier process left.
  void collect_lost_ranges();
  void summarize_unrepaired_data();
  void start_rounds();
  void continue_round(const StoredRange& chunk);
  void handle_copy(const StoredRange& chunk, const Extent& lost, CopyResult result);
  void finish_round(const StoredRange& chunk);

  const ServerContext context_;
  PeerLinks& links_;
  std::map<StoredRange, Repair> repairs_;
  std::array<absl::btree_set<std::pair<Time, StoredRange>>, kPriorityCount> queues_;
  std::array<int, kPriorityCount> running_counts_{};
  /// The lost markers that this server has stored as the substitute of a server on leave.
  std::map<GroupId, std::vector<StoredRange>> deferred_ranges_;
  uint64_t repaired_count_ = 0;
  UnrepairedList unrepaired_data_;
  Timer start_timer_{context_.loop, [this] { start_rounds(); }};
  Timer collect_timer_{context_.loop, [this] { collect_lost_ranges(); }};
  Lifetime lifetime_;
};

}  // namespace flowdisk
