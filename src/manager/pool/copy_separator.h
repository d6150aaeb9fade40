// Starts the moves of `separate_copies` whenever the cluster map needs them.
#pragma once

#include "manager/pool/pool_monitor.h"

namespace flowdisk {

class CopySeparator {
 public:
  CopySeparator(EventLoop& loop, PoolMonitor& pool);

 private:
  void review_map();
  Result<pb::ClusterMap> plan_moves(const pb::ClusterMap& map) const;

  PoolMonitor& pool_;
  Timer review_timer_;
};

}  // namespace flowdisk
