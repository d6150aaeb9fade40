#include "check/goals.h"

#include <fmt/core.h>

#include <algorithm>

namespace flowdisk::check {
namespace {

constexpr double kUtilizationGoal = 0.95;
constexpr double kLimitShareGoal = 0.99;
constexpr double kFairnessTolerance = 0.10;

Status to_status(bool is_held) { return is_held ? Status::kHeld : Status::kBroken; }

double get_mean_capacity(const CheckPlan& plan, const Period& period) {
  double capacity = plan.capacity;
  for (const Fault& fault : plan.faults) {
    capacity += fault.capacity_change *
                std::clamp((period.end - fault.time) / period.get_length(), 0.0, 1.0);
  }
  return capacity;
}

void judge_utilization(const Summary& summary, Verdict& verdict) {
  if (summary.plan.storm.get_length() <= 0) {
    return;
  }
  double device_units = 0;
  double split_units = 0;
  for (const DiskSummary& disk : summary.disks) {
    device_units += disk.storm_device_units;
    split_units += disk.storm_split_units;
  }
  verdict.figures["storm_device_units"] = device_units;
  if (summary.plan.capacity == 0) {
    return;
  }
  const double capacity = get_mean_capacity(summary.plan, summary.plan.storm);
  const double utilization = verdict.figures["utilization"] = device_units / capacity;
  verdict.figures["split_load"] = split_units / capacity;
  verdict.goals.push_back(
      {"utilization", to_status(utilization >= kUtilizationGoal),
       fmt::format("{:.1f}% in the storm: {:.0f} of {:.0f} device units/s, including {:.1f}% for "
                   "splits at stripe boundaries",
                   100 * utilization, device_units, capacity, 100 * split_units / capacity)});
}

void judge_latency(const Summary& summary, Verdict& verdict) {
  const DiskSummary* worst = nullptr;
  size_t disk_count = 0;
  size_t slow_count = 0;
  for (const DiskSummary& disk : summary.disks) {
    if (!disk.info.is_paced || disk.storm_p99 == 0 ||
        disk.storm_arrived_units >= static_cast<double>(disk.info.reservation)) {
      continue;
    }
    if (worst == nullptr || disk.storm_p99 > worst->storm_p99) {
      worst = &disk;
    }
    if (disk.idle_p99 > 0) {
      ++disk_count;
      slow_count += disk.storm_p99 > 2 * disk.idle_p99 + 0.001 ? 1 : 0;
    }
  }
  if (worst == nullptr) {
    return;
  }
  verdict.figures["worst_storm_p99_seconds"] = worst->storm_p99;
  verdict.figures["worst_disk_idle_p99_seconds"] = worst->idle_p99;
  verdict.goals.push_back(
      {"latency", disk_count == 0 ? Status::kNotTested : to_status(slow_count == 0),
       fmt::format("worst reserved p99 {:.2f} ms ({}, idle {:.2f} ms); {} of {} disks over "
                   "2 x idle + 1 ms",
                   worst->storm_p99 * 1e3, worst->info.name, worst->idle_p99 * 1e3, slow_count,
                   disk_count)});
}

/// Returns the share of its limit or bandwidth cap, whichever is higher, that `disk` used.
double get_limit_share(const DiskSummary& disk) {
  const auto divide = [](double rate, uint64_t limit) {
    return limit == 0 ? 0 : rate / static_cast<double>(limit);
  };
  return std::max(divide(disk.storm_units, disk.info.limit),
                  divide(disk.storm_bytes, disk.info.bandwidth));
}

void judge_limit_share(const Summary& summary, Verdict& verdict) {
  const DiskSummary* worst = nullptr;
  for (const DiskSummary& disk : summary.disks) {
    if (disk.is_greedy && (disk.info.limit > 0 || disk.info.bandwidth > 0) &&
        (worst == nullptr || get_limit_share(disk) < get_limit_share(*worst))) {
      worst = &disk;
    }
  }
  if (worst != nullptr) {
    const double share = verdict.figures["lowest_limit_share"] = get_limit_share(*worst);
    verdict.goals.push_back(
        {"limit rate", to_status(share >= kLimitShareGoal),
         fmt::format("the slowest saturating flow got {:.2f}% of its limit ({})", 100 * share,
                     worst->info.name)});
  }
}

void judge_fairness(const Summary& summary, Verdict& verdict) {
  std::vector<std::pair<double, std::string>> shares;
  double total = 0;
  for (const DiskSummary& disk : summary.disks) {
    if (disk.is_greedy && disk.info.reservation + disk.info.limit + disk.info.bandwidth == 0) {
      shares.emplace_back(disk.storm_device_units * kDefaultWeight / disk.info.weight,
                          disk.info.name);
      total += shares.back().first;
    }
  }
  if (shares.size() < 2 || total == 0) {
    return;
  }
  const double mean = total / static_cast<double>(shares.size());
  const auto [lowest, highest] = std::ranges::minmax(shares);
  const double deviation = verdict.figures["fairness_deviation"] =
      std::max(highest.first - mean, mean - lowest.first) / mean;
  verdict.goals.push_back(
      {"fairness", to_status(deviation <= kFairnessTolerance),
       fmt::format("{} greedy flows got {:.0f} device units/s at weight 100, from {:+.1f}% ({}) to "
                   "{:+.1f}% ({})",
                   shares.size(), mean, 100 * (lowest.first / mean - 1), lowest.second,
                   100 * (highest.first / mean - 1), highest.second)});
}

/// An unreserved disk's request may wait for its fair share of one server while others complete.
/// That is no stall under the promises, so it is shown beside the stall.
void judge_fault_stalls(const Summary& summary, Verdict& verdict) {
  for (size_t index = 0; index < summary.plan.faults.size() && !summary.disks.empty(); ++index) {
    const Fault& fault = summary.plan.faults[index];
    const auto get_stall = [&](const DiskSummary& disk) {
      return disk.info.reservation > 0 ? disk.stalls.stall_by_fault.at(index)
                                       : disk.stalls.completion_gap_by_fault.at(index);
    };
    const DiskSummary& worst = *std::ranges::max_element(summary.disks, {}, get_stall);
    double reserved_stall = 0;
    double request_wait = 0;
    for (const DiskSummary& disk : summary.disks) {
      reserved_stall = std::max(reserved_stall, disk.info.reservation > 0 ? get_stall(disk) : 0);
      request_wait = std::max(request_wait, disk.stalls.stall_by_fault.at(index));
    }
    const double goal = fault.stall_goal > 0 ? fault.stall_goal : kMaxStallSeconds;
    verdict.figures[fmt::format("fault_{}_stall_seconds", index)] = get_stall(worst);
    verdict.figures[fmt::format("fault_{}_reserved_stall_seconds", index)] = reserved_stall;
    verdict.figures[fmt::format("fault_{}_oldest_request_seconds", index)] = request_wait;
    verdict.goals.push_back(
        {fmt::format("stall {}", index), to_status(get_stall(worst) < goal),
         fmt::format(
             "{:.2f} s ({}; reserved disks {:.2f} s; any oldest request {:.2f} s; goal {} s) "
             "after {:.1f} s: {}",
             get_stall(worst), worst.info.name, reserved_stall, request_wait, goal, fault.time,
             fault.description)});
  }
}

}  // namespace

double get_live_capacity(const CheckPlan& plan, double time) {
  return get_mean_capacity(plan, {time, time + 1e-6});
}

void judge_goals(const Summary& summary, Verdict& verdict) {
  judge_utilization(summary, verdict);
  judge_latency(summary, verdict);
  judge_limit_share(summary, verdict);
  judge_fairness(summary, verdict);
  judge_fault_stalls(summary, verdict);
}

}  // namespace flowdisk::check
