// Runs a `QosCase`, and measures it at the clients.
//
//   QosCase qos_case = list_cases().at("server-cpu/d16/r89/alive");
//   qos_case.groups.at("backup").count = 16;
//   EXPECT_EQ(run_case(qos_case, 1).missed_count, 0);
#pragma once

#include <map>
#include <string>
#include <vector>

#include "check/record.h"
#include "sim/qos/case.h"

namespace flowdisk::sim {

inline constexpr Duration kTimelineInterval = 100ms;

/// The successful requests that completed in one `kTimelineInterval`.
struct TimelinePoint {
  double units_per_second = 0;
  double device_units_per_second = 0;
  /// From the client's send, so without the wait of a paced request for a free slot.
  double mean_latency_seconds = 0;
};

struct GroupResult {
  uint64_t reservation = 0;
  uint64_t window_count = 0;
  uint64_t missed_count = 0;
  double lowest_ratio = 1;
  /// In the storm: the sum over the disks, and those of the slowest and the fastest disk.
  double device_units = 0;
  double min_device_units = 0;
  double max_device_units = 0;
  /// In the storm: the seconds from the scheduled arrival, over all requests of the group.
  double median_latency = 0;
  double p99_latency = 0;
  std::vector<TimelinePoint> timeline;
  /// The `reservation_unmet` events by their cause. It has the suffix "/special" if the event
  /// names a server that has had the special model.
  std::map<std::string, int> event_counts;
};

/// Rates are device units per second in the storm.
struct CaseResult {
  /// The sum of the reservations, in policy units per second.
  uint64_t reserved_units = 0;
  /// Without the windows that overlap the 10 s after a slowdown.
  uint64_t window_count = 0;
  uint64_t missed_count = 0;
  /// The worst window's share of what it owed.
  double lowest_ratio = 1;
  double longest_stall_seconds = 0;
  double delivered_units = 0;
  /// Of the closed loops without a reservation.
  double greedy_units = 0;
  double utilization = 0;
  /// The fraction of the devices' capacity that `check::Request::get_split_units` took.
  double split_load = 0;
  /// Of the worst paced disk, in seconds.
  double idle_p99 = 0;
  double storm_p99 = 0;
  /// The extreme deviations of a greedy disk's rate per weight from their mean, as fractions.
  double lowest_deviation = 0;
  double highest_deviation = 0;
  /// From the status at the end of the storm; 0 without a manager. The first is that of the host or
  /// coordinator that is the bottleneck, or else the pool's. The second is in policy units.
  double reported_capacity = 0;
  double planned_capacity = 0;
  double reservation_scale = 0;
  /// The reason and the responsible node of each disk that is unmet at that time.
  std::map<std::string, std::pair<std::string, std::string>> unmet_causes;
  /// Runs of missed windows that have no event, by disk.
  std::multimap<std::string, check::Period> unreported_misses;
  /// The windows of the first event of each disk that missed none.
  std::map<std::string, check::Period> falsely_reported_disks;
  /// The committed maps that changed a group.
  uint64_t map_change_count = 0;
  /// Failed or unanswered requests and exceeded limits; with `verifies_data`, also P1 and P2.
  std::vector<std::string> violations;
  std::map<std::string, GroupResult> groups;
};

CaseResult run_case(const QosCase& qos_case, uint64_t seed);

}  // namespace flowdisk::sim
