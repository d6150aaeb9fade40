// The reduction of records to a compact summary. Summaries of disjoint disks merge.
#pragma once

#include <map>
#include <span>

#include "check/consistency.h"
#include "check/latency_histogram.h"
#include "check/limits.h"
#include "check/record.h"
#include "check/reservations.h"
#include "check/stalls.h"

namespace flowdisk::check {

struct DiskSummary {
  DiskInfo info;
  /// Successful requests.
  uint64_t request_count = 0;
  uint64_t reconnect_count = 0;
  /// Requests to a replaced owner that failed or never completed.
  uint64_t refused_deposed_count = 0;
  ConsistencyResult consistency;
  LimitResult limits;
  StallHistory stall_history;
  WindowScores window_scores;
  /// For a paced reserved disk, the latency of the arrivals in equal slices of the storm.
  std::vector<LatencyHistogram> storm_latency_slices;
  /// Seconds from the scheduled arrival; 0 with too few samples.
  double idle_p99 = 0;
  /// Per second of the storm.
  double storm_units = 0;
  double storm_device_units = 0;
  double storm_split_units = 0;
  double storm_bytes = 0;
  double storm_arrived_units = 0;
  /// The flow had requests waiting for the whole storm and would have taken more.
  bool is_greedy = false;

  /// Only these three depend on the faults. `apply_faults` derives them from the fields above.
  StallResult stalls;
  ReservationResult reservation;
  /// Of the slices that overlap no exemption.
  double storm_p99 = 0;
};

struct GroupSummary {
  /// Totals for each interval of `get_series_interval`.
  std::vector<uint64_t> units;
  std::vector<uint64_t> device_units;
  std::vector<uint64_t> max_latency_microseconds;
  LatencyHistogram idle_latency;
  LatencyHistogram storm_latency;
};

struct Summary {
  CheckPlan plan;
  /// The start of the workload, in seconds since the Unix epoch.
  double start_unix_time = 0;
  /// The longest time for which a load generator thread ran behind its schedule. If it is long,
  /// the client machine, not the pool, may have caused a miss.
  Period generator_lag;
  /// The number of disks in the whole scenario; 0 if unknown.
  uint64_t expected_disk_count = 0;
  /// Disks whose workload started before their working set was written.
  uint64_t incomplete_prefill_count = 0;
  std::vector<DiskSummary> disks;
  std::map<std::string, GroupSummary> groups;
};

/// Returns the length of one point of the time series, in seconds.
double get_series_interval(const CheckPlan& plan);

/// Runs every check on `disks`, on `thread_count` threads including the caller's.
Summary summarize_records(const CheckPlan& plan, std::span<const DiskRecord> disks,
                          unsigned thread_count = 1);

/// Replaces `summary.plan.faults`, for faults that are known only after the records were reduced.
void apply_faults(Summary& summary, std::vector<Fault> faults);

/// Adds `part`, which has the same plan and other disks, to `total`.
void merge_summary(Summary& total, Summary part);

}  // namespace flowdisk::check
