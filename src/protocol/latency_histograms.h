// Histograms of read and write latency, split by where the time went. Their layout is part of the
// wire format (`pb::LatencyEntry`). See journal/latency-histograms.md.
#pragma once

#include <array>
#include <bit>
#include <utility>

#include "base/types.h"
#include "protocol/latency.pb.h"

namespace flowdisk {

inline constexpr Duration kLatencyReportInterval = 4s;

enum class LatencyPart : uint8_t {
  kTotal,
  /// Whatever the other two parts leave: the disk's limits, the host's queues and CPU, and retries.
  kHost,
  /// The round trip to the server, less the time in the server.
  kNetwork,
  /// From the arrival at the server to its reply: the device and its queue.
  kDevice,
};

inline constexpr std::array kLatencyParts = {LatencyPart::kTotal, LatencyPart::kHost,
                                             LatencyPart::kNetwork, LatencyPart::kDevice};
inline constexpr std::array kLatencyOperations = {Operation::kRead, Operation::kWrite};
inline constexpr size_t kLatencyHistogramCount = kLatencyOperations.size() * kLatencyParts.size();

/// These two give the names of the API and the metrics.
constexpr const char* get_operation_name(Operation operation) {
  return operation == Operation::kWrite ? "write" : "read";
}
constexpr const char* get_part_name(LatencyPart part) {
  return std::array{"total", "host", "network", "device"}[std::to_underlying(part)];
}

constexpr size_t get_histogram_index(Operation operation, LatencyPart part) {
  return (operation == Operation::kWrite ? kLatencyParts.size() : 0) + std::to_underlying(part);
}

class LatencyHistogram {
 public:
  /// Four for each power of 2 from 8 us, so a bucket is at most 25% wide. The last has no bound.
  static constexpr size_t kBucketCount = 96;

  static size_t find_bucket(Duration latency) {
    const auto steps = static_cast<uint64_t>(std::max(latency, 0ns) / kStep);
    const int shift = std::max(0, static_cast<int>(std::bit_width(steps)) - 3);
    return std::min<size_t>((shift << 2) + (steps >> shift), kBucketCount - 1);
  }
  static constexpr Duration get_lower_bound(size_t bucket) {
    const size_t shift = std::max<size_t>(bucket >> 2, 1) - 1;
    return kStep * static_cast<int64_t>((bucket - (shift << 2)) << shift);
  }

  void record_latency(Duration latency) {
    ++counts[find_bucket(latency)];
    sum_us += (latency + 500ns) / 1us;
  }
  uint64_t count_requests() const;
  /// These two return 0 for an empty histogram. The quantile is interpolated within its bucket.
  double compute_mean_seconds() const;
  double compute_quantile_seconds(double fraction) const;

  /// They may wrap around; differences stay right.
  std::array<uint32_t, kBucketCount> counts{};
  uint64_t sum_us = 0;

 private:
  static constexpr Duration kStep = 2us;
};

class LatencyHistograms {
 public:
  /// Ignores an `operation` other than a read or write. `network + device` is at most `total`.
  void record_request(Operation operation, Duration total, Duration network, Duration device);
  /// Like `record_request`, for one reply of a server, which has no time in the host.
  void record_reply(Operation operation, Duration network, Duration device);

  const LatencyHistogram& get_histogram(Operation operation, LatencyPart part) const {
    return histograms_[get_histogram_index(operation, part)];
  }
  /// These two cover reads and writes.
  uint64_t count_requests() const;
  double get_sum_seconds(LatencyPart part) const;

  /// Encodes what was recorded since this object equalled `baseline`.
  void encode_increase(const LatencyHistograms& baseline, pb::LatencyEntry& entry) const;
  void add_entry(const pb::LatencyEntry& entry);

 private:
  std::array<LatencyHistogram, kLatencyHistogramCount> histograms_;
};

/// Calls `add_count(histogram index, bucket, count)` and `add_sum(histogram index, microseconds)`.
/// Ignores the histograms that a later version may append.
template <typename AddCount, typename AddSum>
void decode_latency_entry(const pb::LatencyEntry& entry, AddCount add_count, AddSum add_sum) {
  constexpr size_t kBucketCount = LatencyHistogram::kBucketCount;
  uint64_t index = 0;
  for (int position = 0; position + 1 < entry.buckets_size(); position += 2) {
    index += entry.buckets(position);
    if (index >= kLatencyHistogramCount * kBucketCount) {
      break;
    }
    add_count(index / kBucketCount, index % kBucketCount, entry.buckets(position + 1));
  }
  const size_t sum_count = std::min<size_t>(entry.sums_us_size(), kLatencyHistogramCount);
  for (size_t histogram = 0; histogram < sum_count; ++histogram) {
    add_sum(histogram, entry.sums_us(histogram));
  }
}

}  // namespace flowdisk
