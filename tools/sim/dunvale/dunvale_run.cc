#include "sim/dunvale/dunvale_run.h"

#include <fmt/core.h>

#include <algorithm>
#include <cmath>
#include <numeric>

#include "check/reservations.h"
#include "check/stalls.h"
#include "sim/cluster/cluster.h"

namespace flowdisk::sim {
namespace {

constexpr double kReservedFraction = 0.89;
constexpr double kPaymentWriteShare = 0.3;
/// The nearly idle disks together ask for this fraction of the capacity, in policy units.
constexpr double kIdleDemandFraction = 0.02;
constexpr double kIdleMeanRequestUnits = 4;
constexpr uint32_t kRedirectedHostDivisor = 10;
constexpr uint64_t kBusyDiskBytes = 4 * kMiB;

class DunvaleRun {
 public:
  explicit DunvaleRun(const DunvaleOptions& options)
      : options_(options),
        cluster_({.seed = options.seed,
                  .server_count = options.server_count,
                  .host_count = options.host_count,
                  .coordinator_count = 4,
                  .manager_count = 3,
                  .layout = {},
                  .device_bytes = 1536 * kMiB,
                  .server = {.device_model = DeviceModelConfig{
                                 static_cast<double>(options.server_units_per_second)}}}) {}

  std::vector<std::string> run_timeline() {
    add_disks();
    start_steady_workloads();
    run_phase("no storm", 2s);
    start_backups();
    cluster_.find_leader()->crash();
    run_phase("storm, leader killed", 5s);
    for (ManagerNode* manager : cluster_.get_managers()) {
      manager->crash();
    }
    run_phase("all managers killed", 3s);
    run_redirection();
    const bool is_replicated = run_server_failure();
    std::vector<std::string> violations = cluster_.finish_and_list_violations();
    if (!is_replicated) {
      violations.emplace_back("a group has fewer than two complete copies");
    }
    print_totals();
    return violations;
  }

 private:
  void add_disks() {
    const auto reserved_count =
        static_cast<size_t>(kReservedFraction * cluster_.get_plan().capacity /
                            (1 + kPaymentWriteShare) / options_.reservation);
    const auto add_group = [&](std::vector<SimDisk*>& disks, size_t count, DiskOptions disk) {
      for (size_t index = 0; index < count; ++index) {
        disk.host = index * options_.host_count / count;
        disks.push_back(&cluster_.add_disk(disk));
        disks.back()->get_history().record.info.host = cluster_.get_host(*disk.host).get_name();
      }
    };
    add_group(reserved_disks_, reserved_count,
              {.size_bytes = kBusyDiskBytes, .reservation = options_.reservation});
    add_group(backup_disks_, options_.host_count, {.size_bytes = kBusyDiskBytes});
    add_group(limited_disks_, options_.host_count / 4, {.size_bytes = kMiB, .limit = 100});
    const size_t total_count = size_t{options_.host_count} * options_.disks_per_host;
    add_group(idle_disks_, total_count - std::min(total_count, cluster_.get_disks().size()),
              {.size_bytes = kMiB});
  }

  void start_steady_workloads() {
    // Every tenth reserved disk is a closed loop, so each window owes it the whole reservation.
    for (size_t index = 0; index < reserved_disks_.size(); ++index) {
      const bool is_paced = index % 10 != 0;
      reserved_disks_[index]->start_workload({.rate = is_paced ? 0.98 * options_.reservation : 0,
                                              .queue_depth = is_paced ? 64U : 32U,
                                              .write_share = kPaymentWriteShare,
                                              .zipf_exponent = 0.6});
      if (is_paced) {
        paced_disks_.push_back(reserved_disks_[index]);
      }
    }
    for (SimDisk* disk : limited_disks_) {
      disk->start_workload({.queue_depth = 8, .write_share = 0.5});
    }
    start_idle_workloads();
  }

  /// The rates follow a Zipf distribution of exponent 0.75.
  void start_idle_workloads() {
    std::vector<double> shares(idle_disks_.size());
    for (double& share : shares) {
      share =
          std::pow(1 + cluster_.get_simulation().get_random().generate() % shares.size(), -0.75);
    }
    const double rate_per_share = kIdleDemandFraction * cluster_.get_plan().capacity /
                                  kIdleMeanRequestUnits / std::reduce(shares.begin(), shares.end());
    for (size_t index = 0; index < idle_disks_.size(); ++index) {
      idle_disks_[index]->start_workload({.rate = shares[index] * rate_per_share,
                                          .is_poisson = true,
                                          .write_share = index % 2 == 0 ? 0.8 : 0.15,
                                          .sizes = {{512, 8},
                                                    {4 * kKiB, 40},
                                                    {8 * kKiB, 20},
                                                    {16 * kKiB, 12},
                                                    {64 * kKiB, 15},
                                                    {256 * kKiB, 4.7},
                                                    {kMiB, 0.3}},
                                          .zipf_exponent = 0.9});
    }
  }

  void start_backups() {
    for (SimDisk* disk : backup_disks_) {
      disk->start_workload({.queue_depth = 8,
                            .write_share = 0.5,
                            .sizes = {{64 * kKiB, 70}, {256 * kKiB, 25}, {kMiB, 5}},
                            .is_sequential = true});
    }
  }

  void run_redirection() {
    std::vector<std::string> hosts;
    for (size_t host = 0; host < options_.host_count / kRedirectedHostDivisor; ++host) {
      cluster_.cut_direct_paths(host);
      hosts.push_back(cluster_.get_host(host).get_name());
    }
    run_failover_phase("a tenth of the hosts redirected", 4s, hosts);
    std::vector<double> units;
    for (const CoordinatorNode* coordinator : cluster_.get_coordinators()) {
      units.push_back(static_cast<double>(coordinator->get_role().get_forwarded_units()));
    }
    const auto busiest = std::ranges::max_element(units);
    fmt::print(
        "the busiest coordinator carried {:.3f} times the mean\n",
        *busiest * static_cast<double>(units.size()) / std::reduce(units.begin(), units.end()));
    cluster_.get_coordinator(busiest - units.begin()).crash();
    run_failover_phase("busiest coordinator killed", 3s, hosts);
    cluster_.get_network().heal_all();
    run_phase("paths restored", 5s);
  }

  /// Returns true if every group had two copies before and after the server's return.
  bool run_server_failure() {
    // The remaining demand fits the remaining servers.
    for (size_t index = 1; index < reserved_disks_.size(); index += options_.server_count) {
      reserved_disks_[index]->stop_workloads();
    }
    cluster_.get_server(0).crash(CrashKind::kPowerLoss);
    const double crash_time = cluster_.get_seconds();
    run_failover_phase("server power loss", 3s, {});
    const bool is_rebuilt = cluster_.wait_until_replicated(600s);
    fmt::print("every group had two copies after {:.1f} s\n", cluster_.get_seconds() - crash_time);
    cluster_.get_server(0).start();
    run_phase("server restarted", 14s);
    cluster_.stop_workloads();
    return is_rebuilt && cluster_.wait_until_replicated();
  }

  /// An empty `hosts` exempts all hosts from P5.
  void run_failover_phase(const std::string& name, Duration duration,
                          const std::vector<std::string>& hosts) {
    cluster_.record_failover(name);
    cluster_.get_plan().faults.back().hosts = hosts;
    run_phase(name, duration);
  }

  void run_phase(std::string_view name, Duration duration) {
    const check::Period period = cluster_.run_period(duration);
    Duration worst_p99{};
    for (const SimDisk* disk : paced_disks_) {
      worst_p99 = std::max(worst_p99, disk->measure_period(period).p99_latency);
    }
    fmt::print("{:.1f} s, {}: utilization {:.3f}, worst payment p99 {:.2f} ms\n", period.start,
               name, cluster_.measure_utilization(period), 1000 * to_seconds(worst_p99));
    std::fflush(stdout);
  }

  void print_totals() {
    const check::CheckPlan& plan = cluster_.get_plan();
    check::ReservationResult total;
    std::vector<double> stalls(plan.faults.size());
    for (SimDisk* disk : reserved_disks_) {
      const check::DiskRecord& record = disk->get_record();
      const auto windows =
          check::check_reservation(plan, record.info, check::score_windows(plan, record));
      total.window_count += windows.window_count;
      total.missed_count += windows.missed_count;
      std::ranges::transform(
          stalls, check::check_stalls(plan, record.info, check::find_stalls(record)).stall_by_fault,
          stalls.begin(), std::ranges::max);
    }
    for (size_t index = 0; index < stalls.size(); ++index) {
      fmt::print("{}: reserved disks stalled {:.2f} s\n", plan.faults[index].description,
                 stalls[index]);
    }
    fmt::print(
        "{} disks, {} reserved: {} of {} windows missed; longest stall of any disk {:.2f} s\n",
        cluster_.get_disks().size(), reserved_disks_.size(), total.missed_count, total.window_count,
        cluster_.get_longest_stall());
  }

  DunvaleOptions options_;
  SimCluster cluster_;
  std::vector<SimDisk*> reserved_disks_;
  std::vector<SimDisk*> paced_disks_;
  std::vector<SimDisk*> backup_disks_;
  std::vector<SimDisk*> limited_disks_;
  std::vector<SimDisk*> idle_disks_;
};

}  // namespace

std::vector<std::string> run_dunvale(const DunvaleOptions& options) {
  return DunvaleRun(options).run_timeline();
}

}  // namespace flowdisk::sim
