#include "manager/status/latency_table.h"

#include <algorithm>

namespace flowdisk {
namespace {

/// A host that alternates between activity and idleness reports every 500 ms at most.
constexpr size_t kMaxReportCount = 20;
/// Far above any real report, and bounds the memory that one host can take.
constexpr size_t kMaxEntryBytes = 8 * kKiB;

/// By bucket of `LatencyHistogram`: the bucket of `CumulativeHistogram` that contains it.
constexpr auto kCumulativeBuckets = [] {
  std::array<uint8_t, LatencyHistogram::kBucketCount> buckets{};
  for (size_t bucket = 0; bucket < buckets.size(); ++bucket) {
    const auto& bounds = CumulativeHistogram::kBoundsUs;
    buckets[bucket] =
        std::ranges::upper_bound(bounds, LatencyHistogram::get_lower_bound(bucket) / 1us) -
        bounds.begin();
  }
  return buckets;
}();

void accumulate_entry(CumulativeHistograms& histograms, const pb::LatencyEntry& entry) {
  decode_latency_entry(
      entry,
      [&](size_t index, size_t bucket, uint32_t count) {
        histograms[index].counts[kCumulativeBuckets[bucket]] += count;
      },
      [&](size_t index, uint64_t sum_us) { histograms[index].sum_us += sum_us; });
}

int64_t get_period_index(Time time) { return time.time_since_epoch() / (kLatencyWindow / 2); }

/// Returns false for a repeated or oversized entry, which no host sends.
bool store_entry(absl::flat_hash_map<uint64_t, std::string>& entries,
                 const pb::LatencyEntry& entry) {
  std::string bytes = entry.SerializeAsString();
  return bytes.size() <= kMaxEntryBytes && entries.emplace(entry.id(), std::move(bytes)).second;
}

pb::LatencyEntry parse_entry(const std::string& bytes) {
  pb::LatencyEntry entry;
  FLOWDISK_CHECK(entry.ParseFromString(bytes));
  return entry;
}

}  // namespace

void LatencyTotals::add_entry(const pb::LatencyEntry& entry, Time now) {
  if (get_period_index(now) != period_index_) {
    recent_ = get_recent_histograms(now);
    current_ = {};
    period_index_ = get_period_index(now);
  }
  current_.add_entry(entry);
  recent_.add_entry(entry);
  accumulate_entry(cumulative_, entry);
}

LatencyHistograms LatencyTotals::get_recent_histograms(Time now) const {
  const int64_t age = get_period_index(now) - period_index_;
  if (age > 1) {
    return {};
  }
  return age == 0 ? recent_ : current_;
}

LatencyTable::LatencyTable(EventLoop& loop, Catalog& catalog, const FlowTable& flows,
                           const PoolMonitor& pool)
    : loop_(loop), flows_(flows), pool_(pool) {
  catalog.add_observer([this](const pb::DiskRecord* before, const pb::DiskRecord* after) {
    if (after == nullptr) {
      disk_totals_.erase(before->id());
    }
  });
}

void LatencyTable::handle_report(const std::string& host, const pb::LatencyReport& report) {
  const Time now = loop_.now();
  std::deque<StoredReport>& reports = reports_by_host_[host];
  while (!reports.empty() && (reports.size() >= kMaxReportCount ||
                              reports.front().arrival_time + kLatencyWindow < now)) {
    reports.pop_front();
  }
  StoredReport& stored = reports.emplace_back(now, report.duration_us() / 1e6);
  const HostActivity* activity = find_value(flows_.get_hosts(), host);
  for (const pb::LatencyEntry& entry : report.disks()) {
    const FlowActivity* flow = flows_.find_flow(entry.id());
    if (flow == nullptr || flow->host != activity || !store_entry(stored.disks, entry)) {
      continue;
    }
    pool_totals_.add_entry(entry, now);
    if (flow->policy_reservation > 0) {
      std::unique_ptr<CumulativeHistograms>& totals = disk_totals_[entry.id()];
      if (totals == nullptr) {
        totals = std::make_unique<CumulativeHistograms>();
      }
      accumulate_entry(*totals, entry);
    }
  }
  server_totals_.resize(std::max<size_t>(server_totals_.size(), pool_.get_map().servers_size()));
  for (const pb::LatencyEntry& entry : report.servers()) {
    if (entry.id() < server_totals_.size() && store_entry(stored.servers, entry)) {
      server_totals_[entry.id()].add_entry(entry, now);
    }
  }
}

template <typename Visit>
void LatencyTable::visit_recent_reports(const std::string& host, Visit visit) const {
  if (const auto* reports = find_value(reports_by_host_, host)) {
    for (const StoredReport& stored : *reports) {
      if (stored.arrival_time + kLatencyWindow >= loop_.now()) {
        visit(stored);
      }
    }
  }
}

DiskLatency LatencyTable::get_disk_latency(const pb::DiskRecord& disk) const {
  DiskLatency latency;
  visit_recent_reports(disk.host(), [&](const StoredReport& report) {
    if (const std::string* bytes = find_value(report.disks, disk.id())) {
      const pb::LatencyEntry entry = parse_entry(*bytes);
      latency.histograms.add_entry(entry);
      latency.limit_wait_seconds += entry.limit_wait_us() / 1e6;
      latency.duration_seconds += report.duration_seconds;
    }
  });
  return latency;
}

LatencyHistograms LatencyTable::get_server_latency(ServerId server) const {
  return server < server_totals_.size() ? server_totals_[server].get_recent_histograms(loop_.now())
                                        : LatencyHistograms();
}

std::vector<LatencyHistograms> LatencyTable::list_server_latencies(const std::string& host) const {
  std::vector<LatencyHistograms> latencies(server_totals_.size());
  visit_recent_reports(host, [&](const StoredReport& report) {
    for (const auto& [server, bytes] : report.servers) {
      latencies[server].add_entry(parse_entry(bytes));
    }
  });
  return latencies;
}

const CumulativeHistograms* LatencyTable::find_disk_totals(DiskId disk) const {
  const auto* totals = find_value(disk_totals_, disk);
  return totals != nullptr ? totals->get() : nullptr;
}

}  // namespace flowdisk
