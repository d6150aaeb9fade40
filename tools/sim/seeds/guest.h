#pragma once

#include "sim/cluster/cluster.h"

namespace flowdisk::sim {

/// A VM with a small disk and a random workload in which many requests overlap.
class Guest {
 public:
  Guest(SimCluster& cluster, uint64_t seed);

  void submit_burst();
  void stop_workloads();
  /// Abandons the requests in flight, which stay in doubt. Requires that the host has crashed.
  void reboot();
  /// Attaches the disk by force to another host, or retries an attachment whose outcome is
  /// unknown. The VM on the old host keeps running.
  void move_to_other_host(Duration timeout);
  /// Must follow `SimDisk::stop_workloads`, before the next burst.
  void start_workload() { workload_ = &disk_.start_workload(workload_options_); }
  /// Chooses the host of the next `move_to_other_host`. The VM does not reboot until then.
  void start_move();
  void request_move() { is_move_requested_ = true; }
  /// Starts a live migration to another host, or runs or retries its next step.
  void advance_migration(Duration timeout);

  bool is_migrating() const { return migration_step_ != nullptr; }
  bool is_moving() const { return is_moving_; }
  bool should_move() const { return is_moving_ || is_move_requested_; }
  HostNode& get_host() const { return cluster_.get_host(host_index_); }
  SimDisk& get_disk() const { return disk_; }

 private:
  /// The steps of a migration.
  void attach_destination(Duration timeout);
  void switch_or_abort(Duration timeout);
  void detach_other_host(Duration timeout);

  size_t choose_other_host();

  SimCluster& cluster_;
  Random random_;
  size_t host_index_;
  SimDisk& disk_;
  WorkloadOptions workload_options_;
  /// Null while the VM is stopped.
  Workload* workload_;
  void (Guest::*migration_step_)(Duration) = nullptr;
  /// The host of a migration that does not run the VM, and its client.
  size_t other_host_index_ = 0;
  DiskClient* other_client_ = nullptr;
  bool has_stopped_source_ = false;
  bool is_moving_ = false;
  bool is_move_requested_ = false;
};

}  // namespace flowdisk::sim
