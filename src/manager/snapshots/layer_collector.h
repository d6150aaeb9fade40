// Releases the layers that nothing uses any more, and drops the retired disks that have no other.
// It derives that from the catalog, so a deletion only removes a record, and any leader finishes
// it.
#pragma once

#include "manager/catalog/catalog_writer.h"

namespace flowdisk {

struct LeaderState;

class LayerCollector {
 public:
  explicit LayerCollector(LeaderState& state);

 private:
  /// What one change has learned and done.
  struct Batch;

  void start_batch();
  void plan_batch(CatalogChange& change);
  void plan_disk(const pb::DiskRecord& disk, Batch& batch);
  void remove_retired_readers(DiskId disk, CatalogChange& change) const;

  LeaderState& state_;
  bool is_planning_ = false;
  /// Of the change in progress.
  DiskIdSet batch_disks_;
  /// The disks that wait for the servers' scans, of which an orphan uses a layer, or whose change
  /// was refused.
  DiskIdSet deferred_disks_;
  Timer batch_timer_;
  Timer retry_timer_;
};

}  // namespace flowdisk
