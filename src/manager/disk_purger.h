// Purges the deleted disks whose retention has ended, or whose space the pool needs.
#pragma once

#include "manager/catalog_writer.h"

namespace flowdisk {

struct LeaderState;

class DiskPurger {
 public:
  explicit DiskPurger(LeaderState& state);

  /// Returns the Unix time in milliseconds at which the retention of the deleted `disk` ends.
  int64_t get_purge_time_ms(const pb::DiskRecord& disk) const;

 private:
  void review_disks();
  /// Returns how many disks to purge now for their space.
  size_t plan_space_batch();
  void plan_purges(size_t space_batch_count, CatalogChange& change) const;

  LeaderState& state_;
  /// No manager knows the bytes of a disk, so each batch for space is twice the previous one.
  size_t previous_batch_count_ = 0;
  uint64_t previous_used_bytes_ = 0;
  Timer review_timer_;
};

}  // namespace flowdisk
