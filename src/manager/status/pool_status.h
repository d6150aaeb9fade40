// The state of the pool and its nodes, as status, listings and metrics show it.
#pragma once

#include "manager/status/flow_status.h"
#include "manager/status/space_status.h"

namespace flowdisk {

struct HostStatus {
  bool is_connected = false;
  /// False if the host reports a live server that it cannot reach.
  bool has_routes = true;
  size_t disk_count = 0;
  double iops = 0;
  double capacity_units = 0;
  std::span<const std::string> forwarder_names;
};

struct CoordinatorStatus {
  bool is_connected = false;
  CoordinatorActivity activity;
};

struct PoolStatus {
  /// Why the pool is not healthy.
  std::vector<std::string> problems;
  bool is_ready = false;
  PoolSample load;
  GroupSummary groups;
  uint32_t colocated_group_count = 0;
  double capacity_iops = 0;
  uint64_t reserved_iops = 0;
  /// Every group has two complete copies, and the reservations fit without any one machine.
  bool survives_machine_loss = false;
  /// The part of their reservations that the flows get which the servers leave unmet.
  double reservation_scale = 1;
  double iops = 0;
  SpaceStatus space;
  std::vector<NodeStatus> nodes;
  size_t server_count = 0;
  size_t up_server_count = 0;
  size_t host_count = 0;
  size_t connected_host_count = 0;
  size_t redirected_host_count = 0;
  size_t routeless_host_count = 0;
  size_t coordinator_count = 0;
  size_t connected_coordinator_count = 0;
  /// Indexed by `FlowState`.
  std::array<size_t, kFlowStateNames.size()> flow_counts{};
  size_t stalled_flow_count = 0;
  /// Includes unmet flows, and omits those whose requests are only invalid.
  size_t failing_flow_count = 0;
  double longest_wait_seconds = 0;
  size_t orphan_count = 0;
};

/// Omits removed servers.
NameMap<ServerId> index_servers(const pb::ClusterMap& map);
/// These two return the nodes that are configured, connected or have disks.
NameMap<HostStatus> collect_hosts(const LeaderState& state);
NameMap<CoordinatorStatus> collect_coordinators(const LeaderState& state);
/// Only running servers with an etcd quorum record a failure in the map. Returns the map in which
/// the servers are also down that neither this manager nor a host is known to reach.
pb::ClusterMap compute_observed_map(const LeaderState& state);
/// Returns an empty string for a healthy server.
std::string find_server_problem(const LeaderState& state, ServerId server);
PoolStatus collect_pool_status(const LeaderState& state);

}  // namespace flowdisk
