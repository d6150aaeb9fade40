#pragma once

#include "sim/cluster/cluster.h"

namespace flowdisk::sim {

/// A VM with a small disk and a random workload in which many requests overlap.
class Guest {
 public:
  Guest(SimCluster& cluster, uint64_t seed);

  void submit_burst();
  /// Abandons the requests in flight, which stay in doubt. Requires that the host has crashed.
  void reboot();
  /// Attaches the disk by force to another host, or retries an attachment whose outcome is
  /// unknown. The VM on the old host keeps running.
  void move_to_other_host(Duration timeout);
  void request_move() { is_move_requested_ = true; }

  bool is_moving() const { return is_moving_; }
  bool should_move() const { return is_moving_ || is_move_requested_; }
  HostNode& get_host() const { return cluster_.get_host(host_index_); }
  SimDisk& get_disk() const { return disk_; }

 private:
  SimCluster& cluster_;
  Random random_;
  size_t host_index_;
  SimDisk& disk_;
  WorkloadOptions workload_options_;
  Workload* workload_;
  bool is_moving_ = false;
  bool is_move_requested_ = false;
};

}  // namespace flowdisk::sim
