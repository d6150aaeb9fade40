#include "qos/server_limit.h"

#include <gtest/gtest.h>

namespace flowdisk {
namespace {

constexpr double kLoopCapacity = 19'000;

/// A loop that is half busy at 4,000 units per second, because each wake-up costs 145 us.
LoadSample make_batching_sample(double throughput) {
  return {.throughput = throughput,
          .busy_fraction = 1 - (1 - throughput / kLoopCapacity) / (1 + throughput * 145e-6),
          .queued_units = 20,
          .queue_resource = pb::RESOURCE_CPU,
          .is_throttled = true};
}

TEST(ServerLimit, AThrottledLoopThatBatchesShowsItsCapacityWithinAQuarter) {
  for (double throughput = 4100; throughput <= kLoopCapacity; throughput += 1000) {
    for (const pb::Resource resource : {pb::RESOURCE_CPU, pb::RESOURCE_NETWORK}) {
      LoadSample sample = make_batching_sample(throughput);
      sample.queue_resource = resource;
      const ServerLimit limit = measure_limit(sample).value_or(ServerLimit{});
      EXPECT_NEAR(limit.units / kLoopCapacity, 1, 0.25) << throughput;
      EXPECT_EQ(limit.resource, pb::RESOURCE_CPU);
    }
  }
}

TEST(ServerLimit, ALoopThatIsMostlyIdleShowsOnlyALowerBound) {
  const LoadSample sample = make_batching_sample(2000);
  EXPECT_FALSE(measure_limit(sample).has_value());
  EXPECT_GT(compute_proved_units(sample, pb::RESOURCE_CPU), 3 * sample.throughput);
  EXPECT_LT(compute_proved_units(sample, pb::RESOURCE_CPU), kLoopCapacity);
  EXPECT_EQ(compute_proved_units(sample, pb::RESOURCE_NETWORK), sample.throughput);
}

TEST(ServerLimit, ALoopThatIsBusyWithOtherWorkShowsNoLimit) {
  EXPECT_FALSE(measure_limit({.throughput = 50, .busy_fraction = 0.9}).has_value());
}

TEST(ServerLimit, ALinkIsTheLimitOnlyWhileAQueueStandsAtIt) {
  LoadSample sample{.throughput = 5000,
                    .busy_fraction = 0.2,
                    .queued_units = 1,
                    .queue_resource = pb::RESOURCE_NETWORK,
                    .is_throttled = true};
  EXPECT_FALSE(measure_limit(sample).has_value());
  sample.queued_units = 10;
  EXPECT_EQ(measure_limit(sample).value_or(ServerLimit{}).units, 5000);
  sample.is_throttled = false;
  EXPECT_FALSE(measure_limit(sample).has_value());
  sample.queued_units = 100;
  sample.busy_fraction = 0.6;
  EXPECT_EQ(measure_limit(sample).value_or(ServerLimit{}).units, 5000);
}

}  // namespace
}  // namespace flowdisk
