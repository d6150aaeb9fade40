#pragma once

#include "check/verdict.h"

namespace flowdisk::check {

/// Appends a successful request for the disk's first unit. Times are in seconds.
inline Request& add_request(DiskRecord& disk, RequestType type, double issued, double completed) {
  disk.end_time = std::max(disk.end_time, from_seconds(completed));
  return disk.requests.emplace_back(Request{.scheduled = from_seconds(issued),
                                            .issued = from_seconds(issued),
                                            .completed = from_seconds(completed),
                                            .length = kUnitBytes,
                                            .type = type,
                                            .outcome = Outcome::kSuccess});
}

inline Request& add_read(DiskRecord& disk, double issued, double completed, SectorValue value) {
  disk.observations.push_back(
      {static_cast<uint32_t>(disk.requests.size()), value, 0, kUnitBytes / kSectorBytes});
  return add_request(disk, RequestType::kRead, issued, completed);
}

/// Appends reads that arrive at `arrival_rate` during `period`, and that a FIFO server completes at
/// `service_rate`, except during `outage`.
inline void add_paced_reads(DiskRecord& disk, Period period, double arrival_rate,
                            double service_rate, Period outage = {}) {
  double completed = period.start;
  for (int index = 0; index < period.get_length() * arrival_rate; ++index) {
    const double arrival = period.start + index / arrival_rate;
    completed = std::max(completed, arrival) + 1 / service_rate;
    completed = outage.contains(completed) ? outage.end : completed;
    add_request(disk, RequestType::kRead, arrival, completed);
  }
}

/// Appends the reads of a closed loop that completes `rate` requests per second.
inline void add_closed_loop_reads(DiskRecord& disk, double duration, double rate) {
  for (int index = 1; index <= duration * rate + disk.info.queue_depth; ++index) {
    const double issued =
        std::max(0.0, (index - static_cast<double>(disk.info.queue_depth)) / rate);
    add_request(disk, RequestType::kRead, issued, index / rate);
  }
}

inline Verdict judge_disk(const DiskRecord& disk, const CheckPlan& plan = {.duration = 30}) {
  return judge_summary(summarize_records(plan, {&disk, 1}));
}

inline std::vector<std::string> list_broken_promises(const Verdict& verdict) {
  std::vector<std::string> names;
  for (const Finding& finding : verdict.promises) {
    if (finding.status == Status::kBroken) {
      names.push_back(finding.name);
    }
  }
  return names;
}

}  // namespace flowdisk::check
