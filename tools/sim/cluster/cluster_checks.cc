// Applies tools/check to the histories of a `SimCluster`.
#include <algorithm>

#include "check/consistency.h"
#include "check/limits.h"
#include "check/reservations.h"
#include "check/stalls.h"
#include "sim/cluster/cluster.h"

namespace flowdisk::sim {
namespace {

void append_service_violations(const check::CheckPlan& plan, const check::DiskRecord& record,
                               std::vector<std::string>& violations) {
  const std::string& name = record.info.name;
  const auto stalls = check::find_stalls(record);
  const check::Period longest = check::check_stalls(plan, record.info, stalls).longest_stall;
  if (stalls.error_count > 0) {
    violations.push_back(fmt::format("{}: {} requests failed, the first with errno {} at {:.3f}",
                                     name, stalls.error_count, stalls.first_error_number,
                                     stalls.first_error_time));
  }
  if (longest.get_length() > check::kMaxStallSeconds || stalls.unanswered_count > 0) {
    violations.push_back(fmt::format("{}: stalled from {:.3f} to {:.3f}; {} requests have no reply",
                                     name, longest.start, longest.end, stalls.unanswered_count));
  }
  if (const check::LimitResult limits = check::check_limits(record); limits.exceeded_count > 0) {
    violations.push_back(
        fmt::format("{}: {} windows exceed the limit, by a factor {:.4f} at {:.3f}", name,
                    limits.exceeded_count, limits.peak_ratio, limits.peak_time));
  }
  const auto windows =
      check::check_reservation(plan, record.info, check::score_windows(plan, record));
  if (windows.missed_count > 0) {
    violations.push_back(
        fmt::format("{}: {} of {} windows miss the reservation, with a share of {:.4f} at {:.3f}",
                    name, windows.missed_count, windows.window_count, windows.lowest_ratio,
                    windows.lowest_ratio_time));
  }
}

}  // namespace

void SimCluster::record_failover(std::string description, Duration outage) {
  plan_.faults.push_back({.time = get_seconds(),
                          .description = std::move(description),
                          .is_failover = true,
                          .outage_end = get_seconds() + to_seconds(outage)});
}

check::CheckPlan& SimCluster::get_plan() {
  plan_.duration = workload_end_seconds_.value_or(get_seconds());
  return plan_;
}

bool SimCluster::stop_workloads(Duration timeout) {
  workload_end_seconds_ = get_seconds();
  for (const auto& disk : disks_) {
    disk->stop_workloads();
  }
  const auto is_idle = [](const auto& disk) {
    return !disk->has_client() || disk->get_client().is_idle();
  };
  return wait_until([&] { return std::ranges::all_of(disks_, is_idle); }, timeout);
}

double SimCluster::get_longest_stall() {
  double seconds = 0;
  for (const auto& disk : disks_) {
    const check::DiskRecord& record = disk->get_record();
    const auto stalls = check::check_stalls(get_plan(), record.info, check::find_stalls(record));
    seconds = std::max(seconds, stalls.longest_stall.get_length());
  }
  return seconds;
}

double SimCluster::measure_utilization(check::Period period) {
  double device_units = 0;
  for (const auto& disk : disks_) {
    device_units += disk->measure_period(period).device_units_per_second;
  }
  double capacity = 0;
  for (const ServerNode* server : servers_) {
    capacity += server->is_running() ? server->config.device_model.value().units_per_second : 0;
  }
  return device_units / capacity;
}

std::vector<std::string> SimCluster::list_safety_violations() {
  std::vector<std::string> violations = durability_monitor_.get_violations();
  std::ranges::copy(holder_monitor_.list_violations(), std::back_inserter(violations));
  for (const auto& disk : disks_) {
    const check::ConsistencyResult result = check::check_consistency(disk->get_record());
    for (const std::string& example : result.examples) {
      violations.push_back(fmt::format("{}: {}", disk->get_name(), example));
    }
  }
  return violations;
}

std::vector<std::string> SimCluster::finish_and_list_violations() {
  stop_workloads();
  std::vector<std::string> violations = list_safety_violations();
  for (const auto& disk : disks_) {
    append_service_violations(get_plan(), disk->get_record(), violations);
  }
  return violations;
}

}  // namespace flowdisk::sim
