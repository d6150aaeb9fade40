// Restores the extents that failed their checksum from the same version on another server.
#pragma once

#include <map>
#include <memory>
#include <tuple>

#include "server/range_copier.h"

namespace flowdisk {

class RepairQueue {
 public:
  RepairQueue(const ServerContext& context, PeerLinks& links) : context_(context), links_(links) {}

  /// Schedules the repair of the lost parts of `range`. A full queue drops the range; the next read
  /// or scrub pass adds it again.
  void add_range(GroupId group, DiskId disk, ByteRange range);
  uint64_t get_repaired_count() const { return repaired_count_; }

 private:
  using Location = std::tuple<GroupId, DiskId, ByteRange>;
  struct Repair {
    /// Not null during an attempt.
    std::unique_ptr<RangeCopier> copier;
    int attempt_count = 0;
    Time retry_time;
  };

  void start_repairs();
  /// Returns false if the location needs no repair.
  bool start_repair(const Location& location, Repair& repair);

  const ServerContext context_;
  PeerLinks& links_;
  std::map<Location, Repair> repairs_;
  int running_count_ = 0;
  uint64_t repaired_count_ = 0;
  Timer start_timer_{context_.loop, [this] { start_repairs(); }};
};

}  // namespace flowdisk
