// Helpers of the tests of limits, unmet reports and migration.
#pragma once

#include <gmock/gmock.h>

#include "sim/cluster/cluster.h"

namespace flowdisk::sim {

/// One unit per request, at a sixteenth of the simulation cost of 8 KiB.
inline const WorkloadOptions kSectorFlood{.queue_depth = 128, .sizes = {{kSectorBytes}}};

inline void crash_managers(SimCluster& cluster) {
  for (ManagerNode* manager : cluster.get_managers()) {
    manager->crash();
  }
}

/// `node` is a `Node` or a `SimProcess`.
void pause_node(SimCluster& cluster, auto& node, Duration duration) {
  node.set_paused(true);
  cluster.run_for(duration);
  node.set_paused(false);
}

inline double measure_rate(SimCluster& cluster, const SimDisk& disk, Duration duration) {
  return disk.measure_period(cluster.run_period(duration)).units_per_second;
}

/// Returns the body of a call that must succeed.
inline nlohmann::json call_api_checked(SimCluster& cluster, const std::string& method,
                                       const std::string& target, const nlohmann::json& body = {}) {
  ApiResult result = cluster.call_api(method, target, body);
  EXPECT_EQ(result.status / 100, 2) << target << ": " << result.body;
  return std::move(result.body);
}

/// `body` describes a disk or an export.
inline std::string get_socket_path(const nlohmann::json& body) {
  const std::string uri = body.at("nbd_uri");
  return uri.substr(uri.find('=') + 1);
}

/// Returns the socket of the standby export.
inline std::string start_migration(SimCluster& cluster, const std::string& disk, size_t host) {
  return get_socket_path(
      call_api_checked(cluster, "POST", "/v1/disks/" + disk + "/attach",
                       {{"host", cluster.get_host(host).get_name()}, {"migrate", true}}));
}

}  // namespace flowdisk::sim
