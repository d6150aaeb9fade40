// The servers' capacity: what they can deliver now, and the stored figure that admission uses.
// docs/capacity.md gives the rules.
#pragma once

#include <deque>

#include "manager/pool/pool_monitor.h"
#include "manager/rates/flow_table.h"
#include "manager/rates/reserved_mix.h"
#include "manager/rates/stable_estimate.h"

namespace flowdisk {

/// Device units per second. Both are 0 for a server that is down or has not reported.
struct ServerCapacity {
  double current = 0;
  /// At the reserved flows' mix.
  double planned = 0;
  /// What bounds `planned`: the device, if this is `RESOURCE_NONE`.
  pb::Resource bottleneck = pb::RESOURCE_NONE;
};

class CapacityPlanner {
 public:
  CapacityPlanner(EventLoop& loop, Leadership& leadership, const PoolMonitor& pool,
                  const Catalog& catalog, const FlowTable& flows, const pb::CapacityRecord& record);

  /// Indexed by server.
  std::vector<ServerCapacity> list_capacities() const;
  /// Returns the device units per policy unit of the reserved flows; 1 before any was active.
  double get_unit_cost() const { return mix_.get_unit_cost(); }
  /// Forgets the servers' measurements, and runs `on_done` once that is durable.
  void reset_estimates(Callback<void(Result<>)> on_done);

 private:
  struct Server {
    uint64_t store_id = 0;
    StableEstimate read_capacity;
    StableEstimate write_capacity;
    /// Of the network or the CPU.
    StableEstimate limit{std::nullopt, StableEstimate::kFallSampleCount};
    pb::Resource limiting_resource = pb::RESOURCE_NONE;
    /// The limit that each of the latest seconds showed, or 0.
    std::deque<double> recent_limits;
  };

  void take_samples();
  void sample_devices(const std::vector<ServerId>& ids);
  void sample_limit(const ServerActivity& activity, bool is_surplus_waiting, Server& server);
  pb::CapacityRecord create_record() const;
  void store_record();

  Leadership& leadership_;
  const PoolMonitor& pool_;
  const Catalog& catalog_;
  const FlowTable& flows_;
  /// Indexed by server. May be shorter than the map's list.
  std::vector<Server> servers_;
  ReservedMix mix_;

  std::string stored_value_;
  bool is_committing_ = false;
  std::vector<Callback<void(Result<>)>> reset_waiters_;
  Timer timer_;
};

}  // namespace flowdisk
