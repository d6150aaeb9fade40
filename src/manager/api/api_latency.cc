// The latencies of disks and servers, and a disk's diagnosis.
#include "manager/api/api_handlers.h"
#include "manager/status/disk_diagnosis.h"
#include "manager/status/pool_status.h"

namespace flowdisk {
namespace {

double round_seconds(double seconds) { return std::round(seconds * 1e6) / 1e6; }

Json describe_statistics(const LatencyHistogram& histogram) {
  return {{"count", histogram.count_requests()},
          {"mean_seconds", round_seconds(histogram.compute_mean_seconds())},
          {"p50_seconds", round_seconds(histogram.compute_quantile_seconds(0.5))},
          {"p99_seconds", round_seconds(histogram.compute_quantile_seconds(0.99))}};
}

Json describe_histogram(const LatencyHistogram& histogram) {
  Json::array_t buckets;
  for (size_t bucket = 0; bucket < LatencyHistogram::kBucketCount; ++bucket) {
    if (histogram.counts[bucket] > 0) {
      buckets.push_back({{"from_seconds", to_seconds(LatencyHistogram::get_lower_bound(bucket))},
                         {"count", histogram.counts[bucket]}});
    }
  }
  Json item = describe_statistics(histogram);
  item["buckets"] = std::move(buckets);
  return item;
}

Json describe_histograms(const LatencyHistograms& histograms) {
  Json item;
  for (const Operation operation : kLatencyOperations) {
    for (const LatencyPart part : kLatencyParts) {
      item[get_operation_name(operation)][get_part_name(part)] =
          describe_histogram(histograms.get_histogram(operation, part));
    }
  }
  return item;
}

}  // namespace

Json summarize_latency(const LatencyHistograms& histograms) {
  Json summary;
  for (const Operation operation : kLatencyOperations) {
    Json& item = summary[get_operation_name(operation)];
    const LatencyHistogram& total = histograms.get_histogram(operation, LatencyPart::kTotal);
    if (total.count_requests() == 0) {
      continue;
    }
    item = describe_statistics(total);
    for (const LatencyPart part : std::span(kLatencyParts).subspan(1)) {
      item[fmt::format("{}_seconds", get_part_name(part))] =
          round_seconds(histograms.get_histogram(operation, part).compute_mean_seconds());
    }
  }
  return summary;
}

Result<Json> show_disk_latency(const ApiCall& call) {
  const auto disk = resolve_flow(call.state.catalog, call.name);
  FLOWDISK_RETURN_IF_ERROR(disk);
  return describe_histograms(call.state.latencies.get_disk_latency(**disk).histograms);
}

Result<Json> show_server_latency(const ApiCall& call) {
  const NameMap<ServerId> servers = index_servers(call.state.pool.get_map());
  const ServerId* server = find_value(servers, call.name);
  if (server == nullptr) {
    return make_error(ErrorCode::kNotFound, "server {} does not exist", quote_text(call.name));
  }
  return describe_histograms(call.state.latencies.get_server_latency(*server));
}

Result<Json> show_disk_diagnosis(const ApiCall& call) {
  const auto disk = resolve_flow(call.state.catalog, call.name);
  FLOWDISK_RETURN_IF_ERROR(disk);
  const DiskDiagnosis diagnosis = diagnose_disk(call.state, **disk);
  const DiskLatency latency = call.state.latencies.get_disk_latency(**disk);
  return Json{{"disk", call.name},
              {"disk_id", format_disk_id((*disk)->id())},
              {"bottleneck", diagnosis.bottleneck},
              {"node", make_nullable(diagnosis.node)},
              {"finding", diagnosis.finding},
              {"remedy", diagnosis.remedy},
              {"mean_queue_depth", round_rate(compute_mean_queue_depth(latency))},
              {"flow", describe_disk_flow(call.state, (*disk)->id())}};
}

}  // namespace flowdisk
