// Measures the reserved writes of each group, and moves the hottest groups to other servers when
// those writes alone nearly fill the device.
#pragma once

#include <vector>

#include "placement/hot_group_exchange.h"
#include "server/peer_monitor.h"

namespace flowdisk {

class HotGroupMover {
 public:
  HotGroupMover(const ServerContext& context, PeerMonitor& monitor);

  void record_due_write(GroupId group, uint32_t units);

 private:
  struct GroupCounters {
    uint32_t request_count = 0;
    uint32_t units = 0;
  };

  void evaluate_interval();
  void propose_exchange(std::vector<HotGroup> hot_groups, ServerWriteLoad own_load);

  const ServerContext context_;
  PeerMonitor& monitor_;
  /// Of the current interval, indexed by group.
  std::vector<GroupCounters> counters_;
  Time interval_start_;
  Epoch map_epoch_ = 0;
  int hot_interval_count_ = 0;
  bool is_proposing_ = false;
  /// Pending only while there are reserved writes.
  Timer timer_{context_.loop, [this] { evaluate_interval(); }};
};

}  // namespace flowdisk
