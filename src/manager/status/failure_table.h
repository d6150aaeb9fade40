// The requests whose clients got an error, as each disk's host reports them.
#pragma once

#include "manager/catalog/event_log.h"

namespace flowdisk {

/// A disk counts as failing for this long after its latest error.
inline constexpr Duration kFailureVisibleTime = 10s;
/// Of the events of one disk.
inline constexpr Duration kFailureEventInterval = 60s;

struct DiskFailures {
  std::string host;
  /// Since the host's agent has started.
  uint64_t request_count = 0;
  Time latest_time;
  /// See `pb::FailureReport` for these three.
  bool is_lasting = false;
  pb::FailureReport::Cause cause = pb::FailureReport::IO_ERROR;
  std::string detail;

  bool is_current(Time now) const { return is_lasting || now < latest_time + kFailureVisibleTime; }
};

std::string_view get_failure_name(pb::FailureReport::Cause cause);
/// Returns what an operator can do about `cause`.
std::string_view get_failure_remedy(pb::FailureReport::Cause cause);

class FailureTable {
 public:
  FailureTable(EventLoop& loop, const FlowTable& flows, EventLog& events);

  /// Adds the events. Ignores the disks that `host` does not export.
  void handle_report(const std::string& host, const pb::ClientReport& report);
  /// Returns null unless a host of `disk` has reported a failed request. Of a migration's two
  /// hosts, it prefers lasting failures, and then the later ones.
  const DiskFailures* find_failures(const pb::DiskRecord& disk) const;

 private:
  void add_event(const pb::DiskRecord& disk, const DiskFailures& failures);

  EventLoop& loop_;
  const FlowTable& flows_;
  EventLog& events_;
  /// Only the hosts that have reported failures.
  NameMap<absl::flat_hash_map<DiskId, DiskFailures>> hosts_;
  /// By disk name: the Unix time of its latest event, also of an earlier leader.
  NameMap<int64_t> event_times_ms_;
};

}  // namespace flowdisk
