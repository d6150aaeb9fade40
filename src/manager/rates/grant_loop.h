// Feeds the reported demand to the allocator and sends each host its grant.
#pragma once

#include "manager/peers/peer_table.h"
#include "manager/pool/pool_monitor.h"
#include "manager/rates/flow_table.h"

namespace flowdisk {

class GrantLoop {
 public:
  GrantLoop(EventLoop& loop, const FlowTable& flows, const PoolMonitor& pool, PeerTable& peers,
            uint64_t leader_epoch);

  /// Schedules an allocation, which repeats while any flow is active.
  void handle_report();
  /// The host has lost any grant that was in flight.
  void handle_host_connected(const std::string& host) { sent_grants_.erase(host); }

 private:
  struct SentGrant {
    double surplus_per_weight = 0;
    Time refresh_time;
  };

  void allocate();
  void send_grant(const std::string& host, double surplus_per_weight);

  EventLoop& loop_;
  const FlowTable& flows_;
  const PoolMonitor& pool_;
  PeerTable& peers_;
  const uint64_t leader_epoch_;
  Time next_allocation_time_;
  NameMap<SentGrant> sent_grants_;
  Timer timer_{loop_, [this] { allocate(); }};
};

}  // namespace flowdisk
