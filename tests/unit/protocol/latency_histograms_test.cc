#include "protocol/latency_histograms.h"

#include <gtest/gtest.h>

namespace flowdisk {
namespace {

using enum LatencyPart;

TEST(LatencyHistogramTest, BucketsAreAdjacentAndAtMostAQuarterWide) {
  for (size_t bucket = 1; bucket < LatencyHistogram::kBucketCount; ++bucket) {
    const Duration bound = LatencyHistogram::get_lower_bound(bucket);
    EXPECT_EQ(LatencyHistogram::find_bucket(bound), bucket);
    EXPECT_EQ(LatencyHistogram::find_bucket(bound - 1ns), bucket - 1);
    EXPECT_LE(LatencyHistogram::get_lower_bound(bucket + 1), std::max(bound * 5 / 4, bound + 2us));
  }
  EXPECT_EQ(LatencyHistogram::find_bucket(-1s), 0U);
  EXPECT_EQ(LatencyHistogram::find_bucket(Duration::max()), LatencyHistogram::kBucketCount - 1);
}

TEST(LatencyHistogramTest, QuantilesOfAUniformDistribution) {
  LatencyHistogram histogram;
  EXPECT_EQ(histogram.compute_quantile_seconds(0.99), 0);
  for (int index = 0; index < 8192; ++index) {
    histogram.record_latency(index * 1us);
  }
  EXPECT_NEAR(histogram.compute_mean_seconds(), 4096e-6, 1e-6);
  EXPECT_NEAR(histogram.compute_quantile_seconds(0.5), 4096e-6, 1e-6);
  EXPECT_NEAR(histogram.compute_quantile_seconds(0.99), 8110e-6, 1e-6);
}

TEST(LatencyHistogramsTest, EntryCarriesOnlyTheIncrease) {
  LatencyHistograms sender;
  sender.record_request(Operation::kRead, 1s, 1ms, 1ms);
  const LatencyHistograms baseline = sender;
  sender.record_request(Operation::kRead, 1us, 0us, 0us);
  sender.record_request(Operation::kWrite, 10ms, 1ms, 3ms);
  sender.record_request(Operation::kZero, 1s, 1ms, 1ms);
  pb::LatencyEntry entry;
  sender.encode_increase(baseline, entry);

  LatencyHistograms receiver;
  receiver.add_entry(entry);
  EXPECT_EQ(receiver.count_requests(), 2U);
  EXPECT_EQ(receiver.get_histogram(Operation::kRead, kTotal).counts[0], 1U);
  for (const auto& [part, expected] : {std::pair(kTotal, 10ms), std::pair(kHost, 6ms),
                                       std::pair(kNetwork, 1ms), std::pair(kDevice, 3ms)}) {
    const LatencyHistogram& histogram = receiver.get_histogram(Operation::kWrite, part);
    EXPECT_EQ(histogram.counts[LatencyHistogram::find_bucket(expected)], 1U);
    EXPECT_EQ(histogram.sum_us * 1us, expected);
  }
}

TEST(LatencyHistogramsTest, EntryOfALaterVersionKeepsItsKnownHistograms) {
  pb::LatencyEntry entry;
  for (const uint32_t value : {3U, 7U, UINT32_MAX, 5U, 1U, 5U, 9U}) {
    entry.add_buckets(value);
  }
  entry.mutable_sums_us()->Resize(100, 1);
  LatencyHistograms histograms;
  histograms.add_entry(entry);
  EXPECT_EQ(histograms.count_requests(), 7U);
}

}  // namespace
}  // namespace flowdisk
