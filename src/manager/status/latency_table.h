// The latencies that the hosts report: those of the last seconds, and totals for Prometheus.
#pragma once

#include <deque>

#include "manager/pool/pool_monitor.h"
#include "manager/rates/flow_table.h"
#include "protocol/latency_histograms.h"

namespace flowdisk {

/// Recent latencies are those of the reports that arrived within this time.
inline constexpr Duration kLatencyWindow = 10s;

/// Counts since the leader's election, in fewer buckets than `LatencyHistogram` has.
struct CumulativeHistogram {
  /// Exclusive upper bounds, each of which is also one of `LatencyHistogram`.
  static constexpr std::array<int, 14> kBoundsUs = {1 << 7,  1 << 8,  1 << 9,  1 << 10, 1 << 11,
                                                    1 << 12, 1 << 13, 1 << 14, 1 << 15, 1 << 16,
                                                    1 << 18, 1 << 20, 1 << 22, 1 << 24};

  std::array<uint64_t, kBoundsUs.size() + 1> counts{};
  uint64_t sum_us = 0;
};

/// Indexed by `get_histogram_index`.
using CumulativeHistograms = std::array<CumulativeHistogram, kLatencyHistogramCount>;

struct DiskLatency {
  LatencyHistograms histograms;
  /// See `pb::LatencyEntry::limit_wait_us`.
  double limit_wait_seconds = 0;
  /// The time that the reports cover.
  double duration_seconds = 0;
};

/// The sum over all hosts for one server, or for all disks.
class LatencyTotals {
 public:
  void add_entry(const pb::LatencyEntry& entry, Time now);
  /// Covers between half of `kLatencyWindow` and all of it.
  LatencyHistograms get_recent_histograms(Time now) const;
  const CumulativeHistograms& get_cumulative_histograms() const { return cumulative_; }

 private:
  /// Since the start of period `period_index_`, and since the start of the one before it.
  LatencyHistograms current_;
  LatencyHistograms recent_;
  int64_t period_index_ = 0;
  CumulativeHistograms cumulative_;
};

class LatencyTable {
 public:
  LatencyTable(EventLoop& loop, Catalog& catalog, const FlowTable& flows, const PoolMonitor& pool);

  /// Ignores the disks that `host` does not own.
  void handle_report(const std::string& host, const pb::LatencyReport& report);

  /// These three return recent latencies.
  DiskLatency get_disk_latency(const pb::DiskRecord& disk) const;
  LatencyHistograms get_server_latency(ServerId server) const;
  /// Indexed by server.
  std::vector<LatencyHistograms> list_server_latencies(const std::string& host) const;

  const LatencyTotals& get_pool_totals() const { return pool_totals_; }
  /// Indexed by server. May be shorter than the map's list.
  const std::vector<LatencyTotals>& get_server_totals() const { return server_totals_; }
  /// Returns null unless the disk has completed requests while it had a reservation.
  const CumulativeHistograms* find_disk_totals(DiskId disk) const;

 private:
  struct StoredReport {
    Time arrival_time;
    double duration_seconds = 0;
    /// Each value is a serialized `pb::LatencyEntry`, which takes a quarter of a parsed one's
    /// memory.
    absl::flat_hash_map<uint64_t, std::string> disks;
    absl::flat_hash_map<uint64_t, std::string> servers;
  };

  template <typename Visit>
  void visit_recent_reports(const std::string& host, Visit visit) const;

  EventLoop& loop_;
  const FlowTable& flows_;
  const PoolMonitor& pool_;
  NameMap<std::deque<StoredReport>> reports_by_host_;
  LatencyTotals pool_totals_;
  std::vector<LatencyTotals> server_totals_;
  absl::flat_hash_map<DiskId, std::unique_ptr<CumulativeHistograms>> disk_totals_;
};

}  // namespace flowdisk
