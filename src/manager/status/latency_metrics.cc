#include "manager/status/latency_metrics.h"

#include <limits>

#include "manager/status/pool_status.h"

namespace flowdisk {
namespace {

using prometheus::ClientMetric;
using prometheus::MetricFamily;
using Labels = std::vector<ClientMetric::Label>;

/// Each takes 40 series. The API has the histograms of every disk.
constexpr size_t kMaxExportedDiskCount = 1000;

Labels append_label(Labels labels, std::string name, std::string value) {
  labels.push_back({std::move(name), std::move(value)});
  return labels;
}

void add_histogram(MetricFamily& family, const CumulativeHistogram& source, Labels labels) {
  ClientMetric& metric = family.metric.emplace_back();
  metric.label = std::move(labels);
  metric.histogram.sample_sum = source.sum_us / 1e6;
  for (size_t bucket = 0; bucket < source.counts.size(); ++bucket) {
    metric.histogram.sample_count += source.counts[bucket];
    metric.histogram.bucket.push_back(
        {metric.histogram.sample_count, bucket < CumulativeHistogram::kBoundsUs.size()
                                            ? CumulativeHistogram::kBoundsUs[bucket] / 1e6
                                            : std::numeric_limits<double>::infinity()});
  }
}

void add_histograms(MetricFamily& family, const LatencyTotals& totals, const Labels& labels,
                    std::span<const LatencyPart> parts) {
  for (const Operation operation : kLatencyOperations) {
    for (const LatencyPart part : parts) {
      add_histogram(family,
                    totals.get_cumulative_histograms()[get_histogram_index(operation, part)],
                    append_label(append_label(labels, "operation", get_operation_name(operation)),
                                 "part", get_part_name(part)));
    }
  }
}

void add_disk(MetricFamily& latencies, MetricFamily& part_sums, const std::string& name,
              const CumulativeHistograms& histograms) {
  for (const Operation operation : kLatencyOperations) {
    const Labels labels = {{"disk", name}, {"operation", get_operation_name(operation)}};
    add_histogram(latencies, histograms[get_histogram_index(operation, LatencyPart::kTotal)],
                  labels);
    for (const LatencyPart part : std::span(kLatencyParts).subspan(1)) {
      ClientMetric& metric = part_sums.metric.emplace_back();
      metric.label = append_label(labels, "part", get_part_name(part));
      metric.counter.value = histograms[get_histogram_index(operation, part)].sum_us / 1e6;
    }
  }
}

}  // namespace

std::vector<MetricFamily> collect_latency_metrics(const LeaderState& state) {
  using enum prometheus::MetricType;
  std::vector<MetricFamily> families = {
      {"flowdisk_latency_seconds", "Latency of all disks' requests, and of its parts.", Histogram},
      {"flowdisk_server_latency_seconds",
       "Round trip of the hosts' requests to the server, and its parts.", Histogram},
      {"flowdisk_flow_latency_seconds", "Latency of a reserved disk's requests.", Histogram},
      {"flowdisk_flow_latency_part_seconds_total",
       "Time that a reserved disk's requests have spent in each part.", Counter}};
  add_histograms(families[0], state.latencies.get_pool_totals(), {}, kLatencyParts);
  const std::vector<LatencyTotals>& servers = state.latencies.get_server_totals();
  for (const auto& [name, server] : index_servers(state.pool.get_map())) {
    if (server < servers.size()) {
      add_histograms(families[1], servers[server], {{"server", name}},
                     std::array{LatencyPart::kTotal, LatencyPart::kNetwork, LatencyPart::kDevice});
    }
  }
  size_t disk_count = 0;
  for (const auto& [name, disk] : state.catalog.get_disks()) {
    if (const CumulativeHistograms* histograms = state.latencies.find_disk_totals(disk.id())) {
      add_disk(families[2], families[3], name, *histograms);
      if (++disk_count == kMaxExportedDiskCount) {
        break;
      }
    }
  }
  std::erase_if(families, [](const MetricFamily& family) { return family.metric.empty(); });
  return families;
}

}  // namespace flowdisk
