#include "simulation/qos_pool.h"

#include <numeric>

#include "check/reservations.h"

namespace flowdisk::sim {
namespace {

ClusterOptions make_cluster_options(const QosPoolOptions& options) {
  return {
      .seed = options.seed + static_cast<uint64_t>(GTEST_FLAG_GET(random_seed)),
      .server_count = options.server_count,
      .host_count = options.host_count,
      .coordinator_count = options.coordinator_count,
      .layout = {.stripe_bytes = options.stripe_bytes},
      .device_bytes = options.device_bytes,
      .server = {.device_model = DeviceModelConfig{.units_per_second = options.server_capacity,
                                                   .write_cost_factor = options.write_cost_factor},
                 .has_rebuild_reserve = options.has_rebuild_reserve},
      .manager = {.report_delay = options.manager_mode == ManagerMode::kDelayed ? 5s : 0s},
      .network = options.network};
}

double get_mean_units(const WorkloadOptions& workload) {
  double units = 0;
  double total_weight = 0;
  for (const auto& [bytes, weight] : workload.sizes) {
    units += weight * static_cast<double>(count_units(bytes));
    total_weight += weight;
  }
  return units / total_weight;
}

}  // namespace

void PrintTo(ManagerMode mode, std::ostream* stream) {
  *stream << std::array{"LiveManager", "DelayedManager", "DeadManager"}[static_cast<size_t>(mode)];
}

QosPool::QosPool(const QosPoolOptions& options)
    : SimCluster(make_cluster_options(options)), manager_mode_(options.manager_mode) {}

SimDisk& QosPool::add_disk_to_host(DiskOptions options, std::optional<size_t> host) {
  options.host = host.value_or(get_disks().size() % get_hosts().size());
  return add_disk(std::move(options));
}

void QosPool::add_reserved_disks(const ReservedDisks& disks) {
  std::vector<double> shares(disks.disk_count);
  for (double& share : shares) {
    share = 1 + 3 * get_simulation().get_random().generate_fraction();
  }
  const double capacity =
      get_options().server_count * get_options().server.device_model->units_per_second;
  const double rate_per_share = disks.load * capacity / (1 + disks.workload.write_share) /
                                std::accumulate(shares.begin(), shares.end(), 0.0);
  for (const double share : shares) {
    const auto reservation = static_cast<uint64_t>(share * rate_per_share);
    reserved_disks.push_back(
        &add_disk_to_host({.name = fmt::format("reserved-{}", reserved_disks.size()),
                           .size_bytes = disks.size_bytes,
                           .reservation = reservation,
                           .limit = disks.is_limited_to_reservation ? reservation : 0}));
    reserved_groups_.push_back(disks);
  }
}

void QosPool::add_storm_disks(int disk_count) {
  const std::vector<WorkloadOptions> workloads{
      {.queue_depth = 4, .write_share = 0, .sizes = {{kMiB}}, .is_sequential = true},
      {.queue_depth = 2, .write_share = 1, .sizes = {{kMiB}}, .is_sequential = true},
      {.queue_depth = 32, .write_share = 0.5, .sizes = {{512, 1}, {8 * kKiB, 4}, {64 * kKiB, 1}}},
      {.queue_depth = 64, .write_share = 0.2},
      {.queue_depth = 8, .write_share = 0, .sizes = {{256 * kKiB}}}};
  for (int index = 0; index < disk_count; ++index) {
    add_greedy_disk(workloads[index % workloads.size()]);
  }
}

SimDisk& QosPool::add_greedy_disk(const WorkloadOptions& workload, DiskOptions options,
                                  std::optional<size_t> host) {
  options.name = fmt::format("greedy-{}", greedy_disks.size());
  options.size_bytes = kGiB;
  greedy_workloads_.push_back(workload);
  return *greedy_disks.emplace_back(&add_disk_to_host(std::move(options), host));
}

void QosPool::prefill_disks(ByteRange range) {
  for (const auto& disk : get_disks()) {
    EXPECT_TRUE(disk->write_range(range));
  }
}

void QosPool::apply_manager_mode() {
  if (manager_mode_ == ManagerMode::kDead && get_manager(0).is_running()) {
    get_manager(0).crash();
  }
}

void QosPool::start_reserved_disks(absl::FunctionRef<void(WorkloadOptions&)> modify) {
  apply_manager_mode();
  for (size_t index = 0; index < reserved_disks.size(); ++index) {
    SimDisk& disk = *reserved_disks[index];
    const ReservedDisks& group = reserved_groups_[index];
    WorkloadOptions workload = group.workload;
    modify(workload);
    workload.is_poisson = true;
    workload.rate = group.demand * static_cast<double>(disk.get_record().info.reservation) /
                    get_mean_units(workload);
    disk.stop_workloads();
    disk.start_workload(workload);
  }
}

void QosPool::start_greedy_disks() {
  apply_manager_mode();
  for (size_t index = 0; index < greedy_disks.size(); ++index) {
    greedy_disks[index]->start_workload(greedy_workloads_[index]);
  }
}

check::Period QosPool::run_storm(Duration duration) {
  start_reserved_disks();
  run_for(1s);
  start_greedy_disks();
  return run_period(duration);
}

double QosPool::get_measured_capacity() {
  return call_api("GET", "/v1/status").body.at("capacity_device_iops");
}

QosResult QosPool::measure_result(check::Period period) {
  QosResult result{.utilization = measure_utilization(period),
                   .longest_stall_seconds = get_longest_stall()};
  for (SimDisk* disk : reserved_disks) {
    const check::DiskRecord& record = disk->get_record();
    const check::ReservationResult windows =
        check::check_reservation(get_plan(), record.info, check::score_windows(get_plan(), record));
    result.window_count += windows.window_count;
    result.missed_count += windows.missed_count;
    result.reserved_p99 = std::max(result.reserved_p99, disk->measure_period(period).p99_latency);
    result.lowest_ratio = std::min(result.lowest_ratio, windows.lowest_ratio);
  }
  fmt::print(
      "{}: {} of {} windows missed, lowest {:.4f}, utilization {:.4f}, reserved p99 {:.2f} ms, "
      "longest stall {:.2f} s\n",
      testing::UnitTest::GetInstance()->current_test_info()->name(), result.missed_count,
      result.window_count, result.lowest_ratio, result.utilization,
      1000 * to_seconds(result.reserved_p99), result.longest_stall_seconds);
  return result;
}

void QosPool::expect_promises(check::Period period, double min_utilization) {
  const QosResult result = measure_result(period);
  EXPECT_GT(result.window_count, 0);
  EXPECT_GE(result.utilization, min_utilization);
  EXPECT_THAT(finish_and_list_violations(), testing::IsEmpty());
}

}  // namespace flowdisk::sim
