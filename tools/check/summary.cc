#include "check/summary.h"

#include <algorithm>
#include <atomic>
#include <thread>

#include "check/exemptions.h"

namespace flowdisk::check {
namespace {

constexpr double kMaxSeriesLength = 240;
constexpr double kSeriesResolutionSeconds = 0.25;
constexpr double kMaxSliceCount = 30;
/// A paced flow that gets less than this share of its arrivals behaves like a closed loop.
constexpr double kBackloggedShare = 0.9;
constexpr uint64_t kMinP99SampleCount = 100;

double get_p99(const LatencyHistogram& histogram) {
  return histogram.get_sample_count() < kMinP99SampleCount ? 0 : histogram.get_quantile(0.99);
}

bool is_waiting_throughout(const DiskRecord& disk, const Period& period) {
  std::vector<Period> waits;
  for (const Request& request : disk.requests) {
    if (request.is_demand() && request.is_transfer()) {
      waits.push_back({to_seconds(request.scheduled), to_seconds(request.completed)});
    }
  }
  std::ranges::sort(waits, {}, &Period::start);
  double covered_until = period.start;
  for (const Period& wait : waits) {
    if (wait.start <= covered_until + 0.001) {
      covered_until = std::max(covered_until, wait.end);
    }
  }
  return period.get_length() > 0 && covered_until >= period.end;
}

void measure_latency(const CheckPlan& plan, const DiskRecord& disk, DiskSummary& summary,
                     GroupSummary& group) {
  std::vector<LatencyHistogram>& slices = summary.storm_latency_slices;
  if (disk.info.is_paced && disk.info.reservation > 0) {
    slices.resize(
        static_cast<size_t>(std::clamp(std::ceil(plan.storm.get_length()), 0.0, kMaxSliceCount)));
  }
  for (const Request& request : disk.requests) {
    if (!request.is_demand() || !request.is_transfer()) {
      continue;
    }
    const Duration completion = std::min(request.completed, disk.end_time);
    const double arrival = to_seconds(request.scheduled);
    if (plan.idle.contains(arrival)) {
      group.idle_latency.add_sample(completion - request.scheduled);
    }
    if (plan.storm.contains(arrival)) {
      summary.storm_arrived_units +=
          static_cast<double>(request.get_units()) / plan.storm.get_length();
      group.storm_latency.add_sample(completion - request.scheduled);
      if (!slices.empty()) {
        const double position = (arrival - plan.storm.start) / plan.storm.get_length();
        slices.at(static_cast<size_t>(position * static_cast<double>(slices.size())))
            .add_sample(completion - request.scheduled);
      }
    }
  }
  summary.idle_p99 = get_p99(group.idle_latency);
}

double get_storm_p99(const CheckPlan& plan, const DiskSummary& disk) {
  const std::vector<Period> exemptions = list_exemptions(plan, disk.info);
  LatencyHistogram histogram;
  double start = plan.storm.start;
  for (const LatencyHistogram& slice : disk.storm_latency_slices) {
    const double end =
        start + plan.storm.get_length() / static_cast<double>(disk.storm_latency_slices.size());
    if (!overlaps_any(exemptions, {start, end})) {
      histogram.merge_histogram(slice);
    }
    start = end;
  }
  return get_p99(histogram);
}

void measure_rates(const CheckPlan& plan, const DiskRecord& disk, DiskSummary& summary,
                   GroupSummary& group) {
  const double interval = get_series_interval(plan);
  const auto point_count = static_cast<size_t>(plan.duration / interval);
  group.units.resize(point_count);
  group.device_units.resize(point_count);
  group.max_latency_microseconds.resize(point_count);
  for (const Request& request : disk.requests) {
    summary.reconnect_count =
        std::max<uint64_t>(summary.reconnect_count, request.connection - request.owner);
    if (request.outcome != Outcome::kSuccess) {
      summary.refused_deposed_count += request.is_deposed ? 1 : 0;
      continue;
    }
    ++summary.request_count;
    const double time = to_seconds(request.completed);
    if (time >= 0 && time < interval * static_cast<double>(point_count)) {
      const auto point = static_cast<size_t>(time / interval);
      group.units[point] += request.get_units();
      group.device_units[point] += request.get_device_units();
      group.max_latency_microseconds[point] = std::max<uint64_t>(
          group.max_latency_microseconds[point], (request.completed - request.scheduled) / 1us);
    }
    if (plan.storm.contains(time) && request.is_transfer()) {
      const double length = plan.storm.get_length();
      summary.storm_units += static_cast<double>(request.get_units()) / length;
      summary.storm_device_units += static_cast<double>(request.get_device_units()) / length;
      summary.storm_split_units += static_cast<double>(request.get_split_units()) / length;
      summary.storm_bytes += request.length / length;
    }
  }
}

DiskSummary summarize_disk(const CheckPlan& plan, const DiskRecord& disk, GroupSummary& group) {
  DiskSummary summary{
      .info = disk.info,
      .consistency = check_consistency(disk),
      .limits = check_limits(disk),
      .stall_history = find_stalls(disk),
      .window_scores = score_windows(plan, disk),
  };
  measure_latency(plan, disk, summary, group);
  measure_rates(plan, disk, summary, group);
  summary.is_greedy = (!disk.info.is_paced ||
                       summary.storm_units < kBackloggedShare * summary.storm_arrived_units) &&
                      is_waiting_throughout(disk, plan.storm);
  return summary;
}

void merge_group(GroupSummary& total, const GroupSummary& part) {
  const size_t point_count = std::max(total.units.size(), part.units.size());
  total.units.resize(point_count);
  total.device_units.resize(point_count);
  total.max_latency_microseconds.resize(point_count);
  for (size_t point = 0; point < part.units.size(); ++point) {
    total.units[point] += part.units[point];
    total.device_units[point] += part.device_units.at(point);
    total.max_latency_microseconds[point] =
        std::max(total.max_latency_microseconds[point], part.max_latency_microseconds.at(point));
  }
  total.idle_latency.merge_histogram(part.idle_latency);
  total.storm_latency.merge_histogram(part.storm_latency);
}

}  // namespace

double get_series_interval(const CheckPlan& plan) {
  return kSeriesResolutionSeconds *
         std::max(1.0, std::ceil(plan.duration / kMaxSeriesLength / kSeriesResolutionSeconds));
}

Summary summarize_records(const CheckPlan& plan, std::span<const DiskRecord> disks,
                          unsigned thread_count) {
  Summary summary{.plan = plan};
  summary.disks.resize(disks.size());
  std::vector<GroupSummary> groups(disks.size());
  std::atomic<size_t> next_index = 0;
  const auto summarize_remaining = [&] {
    for (size_t index = next_index++; index < disks.size(); index = next_index++) {
      summary.disks[index] = summarize_disk(plan, disks[index], groups[index]);
    }
  };
  {
    std::vector<std::jthread> threads;
    for (unsigned index = 1; index < thread_count; ++index) {
      threads.emplace_back(summarize_remaining);
    }
    summarize_remaining();
  }
  for (size_t index = 0; index < disks.size(); ++index) {
    merge_group(summary.groups[disks[index].info.group], groups[index]);
  }
  apply_faults(summary, plan.faults);
  return summary;
}

void apply_faults(Summary& summary, std::vector<Fault> faults) {
  summary.plan.faults = std::move(faults);
  for (DiskSummary& disk : summary.disks) {
    disk.stalls = check_stalls(summary.plan, disk.info, disk.stall_history);
    disk.reservation = check_reservation(summary.plan, disk.info, disk.window_scores);
    disk.storm_p99 = get_storm_p99(summary.plan, disk);
  }
}

void merge_summary(Summary& total, Summary part) {
  if (part.generator_lag.get_length() > total.generator_lag.get_length()) {
    total.generator_lag = part.generator_lag;
  }
  total.incomplete_prefill_count += part.incomplete_prefill_count;
  std::ranges::move(part.disks, std::back_inserter(total.disks));
  for (const auto& [name, group] : part.groups) {
    merge_group(total.groups[name], group);
  }
}

}  // namespace flowdisk::check
