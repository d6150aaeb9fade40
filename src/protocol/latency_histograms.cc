#include "protocol/latency_histograms.h"

#include <numeric>

namespace flowdisk {

uint64_t LatencyHistogram::count_requests() const {
  return std::accumulate(counts.begin(), counts.end(), uint64_t{0});
}

double LatencyHistogram::compute_mean_seconds() const {
  const uint64_t count = count_requests();
  return count == 0 ? 0 : sum_us / 1e6 / count;
}

double LatencyHistogram::compute_quantile_seconds(double fraction) const {
  double rank = fraction * count_requests();
  for (size_t bucket = 0; bucket < kBucketCount; ++bucket) {
    if (counts[bucket] > 0 && rank <= counts[bucket]) {
      const double lower = to_seconds(get_lower_bound(bucket));
      return lower + (to_seconds(get_lower_bound(bucket + 1)) - lower) * rank / counts[bucket];
    }
    rank -= counts[bucket];
  }
  return 0;
}

void LatencyHistograms::record_request(Operation operation, Duration total, Duration network,
                                       Duration device) {
  if (!has_data(operation)) {
    return;
  }
  const std::array latencies = {total, total - network - device, network, device};
  for (const LatencyPart part : kLatencyParts) {
    histograms_[get_histogram_index(operation, part)].record_latency(
        latencies[std::to_underlying(part)]);
  }
}

void LatencyHistograms::record_reply(Operation operation, Duration network, Duration device) {
  if (!has_data(operation)) {
    return;
  }
  histograms_[get_histogram_index(operation, LatencyPart::kTotal)].record_latency(network + device);
  histograms_[get_histogram_index(operation, LatencyPart::kNetwork)].record_latency(network);
  histograms_[get_histogram_index(operation, LatencyPart::kDevice)].record_latency(device);
}

uint64_t LatencyHistograms::count_requests() const {
  return get_histogram(Operation::kRead, LatencyPart::kTotal).count_requests() +
         get_histogram(Operation::kWrite, LatencyPart::kTotal).count_requests();
}

double LatencyHistograms::get_sum_seconds(LatencyPart part) const {
  return get_histogram(Operation::kRead, part).sum_us / 1e6 +
         get_histogram(Operation::kWrite, part).sum_us / 1e6;
}

void LatencyHistograms::encode_increase(const LatencyHistograms& baseline,
                                        pb::LatencyEntry& entry) const {
  uint32_t distance = 0;
  for (size_t index = 0; index < kLatencyHistogramCount; ++index) {
    const LatencyHistogram& current = histograms_[index];
    const LatencyHistogram& previous = baseline.histograms_[index];
    entry.add_sums_us(current.sum_us - previous.sum_us);
    for (size_t bucket = 0; bucket < LatencyHistogram::kBucketCount; ++bucket, ++distance) {
      if (const uint32_t count = current.counts[bucket] - previous.counts[bucket]; count > 0) {
        entry.add_buckets(std::exchange(distance, 0));
        entry.add_buckets(count);
      }
    }
  }
}

void LatencyHistograms::add_entry(const pb::LatencyEntry& entry) {
  decode_latency_entry(
      entry,
      [&](size_t index, size_t bucket, uint32_t count) {
        histograms_[index].counts[bucket] += count;
      },
      [&](size_t index, uint64_t sum_us) { histograms_[index].sum_us += sum_us; });
}

}  // namespace flowdisk
