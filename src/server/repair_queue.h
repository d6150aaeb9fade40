// Restores corrupt and unreadable extents from the same version on another server.
#pragma once

#include <map>
#include <memory>

#include "server/range_copier.h"

namespace flowdisk {

class RepairQueue {
 public:
  RepairQueue(const ServerContext& context, PeerLinks& links);

  /// Schedules the repair of the lost parts of `range`. A full queue drops the range; the next read
  /// or scrub pass adds it again.
  void add_range(GroupId group, DiskId disk, ByteRange range);
  uint64_t get_repaired_count() const { return repaired_count_; }

 private:
  struct Repair {
    /// Not null during an attempt.
    std::unique_ptr<RangeCopier> copier;
    int attempt_count = 0;
    Time retry_time;
  };

  /// Queues the markers that a synchronization has copied, or that an earlier process left.
  void collect_lost_ranges();
  void start_repairs();
  /// Returns false if the location needs no repair.
  bool start_repair(const StoredRange& location, Repair& repair);

  const ServerContext context_;
  PeerLinks& links_;
  std::map<StoredRange, Repair> repairs_;
  int running_count_ = 0;
  uint64_t repaired_count_ = 0;
  Timer start_timer_{context_.loop, [this] { start_repairs(); }};
  Timer collect_timer_{context_.loop, [this] { collect_lost_ranges(); }};
};

}  // namespace flowdisk
