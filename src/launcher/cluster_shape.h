#pragma once

#include <string>
#include <vector>

#include "config/cluster_config.h"

namespace flowdisk {

/// The options of `cluster up`.
struct ClusterShape {
  uint64_t server_count = 4;
  uint64_t host_count = 2;
  uint64_t coordinator_count = 2;
  uint64_t manager_count = 3;
  uint64_t etcd_count = 3;
  /// 0 turns the device model off.
  uint64_t server_iops = 10'000;
  uint64_t server_bytes = 8 * kGiB;
  uint64_t read_latency_us = 100;
  uint64_t write_latency_us = 200;
  /// 0 gives each server a failure domain of its own.
  uint64_t failure_domain_count = 0;
  /// Further top-level lines of the cluster file, each "KEY=VALUE".
  std::vector<std::string> settings;
};

/// Returns a cluster file with free loopback ports.
std::string format_local_cluster_file(const ClusterShape& shape, const Path& socket_root);

}  // namespace flowdisk
