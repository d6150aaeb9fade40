// A simulated pool with reserved and greedy disks, for the qos_* tests. `--gtest_random_seed=N`
// selects other disk placements, reservation sizes and arrivals.
#pragma once

#include <gmock/gmock.h>

#include "sim/cluster/cluster.h"

namespace flowdisk::sim {

enum class ManagerMode : uint8_t { kLive, kDelayed, kDead };

void PrintTo(ManagerMode mode, std::ostream* stream);

struct QosPoolOptions {
  ManagerMode manager_mode = ManagerMode::kLive;
  uint32_t server_count = 6;
  double server_capacity = 4000;
  double write_cost_factor = 1;
  uint32_t host_count = 6;
  uint32_t coordinator_count = 2;
  uint32_t stripe_bytes = PoolLayout{}.stripe_bytes;
  uint64_t device_bytes = 4 * kGiB;
  bool has_rebuild_reserve = true;
  NetworkOptions network;
  /// `--gtest_random_seed` is added to it.
  uint64_t seed = 1;
};

struct ReservedDisks {
  /// The reserved device load as a fraction of the pool's capacity.
  double load = 0.89;
  int disk_count = 12;
  /// Poisson arrivals at this fraction of the reservation. 0 selects a closed loop.
  double demand = 1;
  bool is_limited_to_reservation = false;
  uint64_t size_bytes = 256 * kMiB;
  WorkloadOptions workload{.queue_depth = 32};
};

struct QosResult {
  uint64_t window_count = 0;
  uint64_t missed_count = 0;
  /// The lowest share of a window's reservation that was delivered.
  double lowest_ratio = 1;
  double utilization = 0;
  /// The highest p99 of a reserved disk.
  Duration reserved_p99{};
  double longest_stall_seconds = 0;
};

class QosPool : public SimCluster {
 public:
  explicit QosPool(const QosPoolOptions& options = {});

  /// The reservations differ by up to a factor of 4. Every host gets reserved and greedy disks.
  void add_reserved_disks(const ReservedDisks& disks);
  /// Adds 1 MiB sequential readers and writers, and test VMs with mixed sizes.
  void add_storm_disks(int disk_count = 24);
  SimDisk& add_greedy_disk(const WorkloadOptions& workload, DiskOptions options = {},
                           std::optional<size_t> host = {});

  /// Writes `range` of every disk. A read of unwritten sectors puts no data on the network.
  void prefill_disks(ByteRange range);

  /// Restarts the reserved disks' workloads, after `modify` has changed them.
  void start_reserved_disks(absl::FunctionRef<void(WorkloadOptions&)> modify = [](auto&) {});
  void start_greedy_disks();
  /// Starts the reserved disks, 1 s later the greedy ones, and returns the period from there.
  check::Period run_storm(Duration duration = 7s);

  /// Returns the device units per second that status shows.
  double get_measured_capacity();
  /// Prints the result too. The windows and stalls are those of the whole run.
  QosResult measure_result(check::Period period);
  /// Expects P1 to P5 and `min_utilization` in `period`.
  void expect_promises(check::Period period, double min_utilization = 0.95);

  std::vector<SimDisk*> reserved_disks;
  std::vector<SimDisk*> greedy_disks;

 private:
  SimDisk& add_disk_to_host(DiskOptions options, std::optional<size_t> host = {});
  void apply_manager_mode();

  ManagerMode manager_mode_;
  std::vector<ReservedDisks> reserved_groups_;
  std::vector<WorkloadOptions> greedy_workloads_;
};

}  // namespace flowdisk::sim
