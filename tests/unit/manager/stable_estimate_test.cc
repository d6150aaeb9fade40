#include "manager/rates/stable_estimate.h"

#include <gtest/gtest.h>

namespace flowdisk {
namespace {

void add_samples(StableEstimate& estimate, double sample, size_t count) {
  for (size_t index = 0; index < count; ++index) {
    estimate.add_sample(sample);
  }
}

TEST(StableEstimate, StartsAtTheMedianOfItsFirstSamples) {
  StableEstimate estimate;
  for (const double sample : {10, 1, 12, 11}) {
    estimate.add_sample(sample);
  }
  EXPECT_EQ(estimate.get_value(), std::nullopt);
  EXPECT_EQ(estimate.get_provisional_value(), 11);
  estimate.add_sample(2);
  EXPECT_EQ(estimate.get_value(), 10);
}

TEST(StableEstimate, AProvisionalValueLastsAsLongAsItsEvidenceDid) {
  StableEstimate estimate(std::nullopt, 120);
  add_samples(estimate, 50, 15);
  for (int index = 0; index < 11; ++index) {
    EXPECT_EQ(estimate.get_provisional_value(5), 50);
    estimate.skip_sample();
  }
  EXPECT_EQ(estimate.get_provisional_value(5), std::nullopt);
  add_samples(estimate, 100, 115);
  EXPECT_EQ(estimate.get_value(), std::nullopt);
  estimate.add_sample(100);
  EXPECT_EQ(estimate.get_value(), 100);
}

TEST(StableEstimate, FallsAfterTwoMinutesAndRisesAfterTen) {
  StableEstimate estimate(100);
  add_samples(estimate, 50, 119);
  add_samples(estimate, 200, 599);
  add_samples(estimate, 50, 119);
  EXPECT_EQ(estimate.get_value(), 100);
  estimate.add_sample(50);
  EXPECT_EQ(estimate.get_value(), 50);
  for (int index = 0; index < 600; ++index) {
    estimate.add_sample(200);
    estimate.skip_sample();
  }
  EXPECT_EQ(estimate.get_value(), 200);
}

TEST(StableEstimate, BriefLowRunsDoNotAccumulate) {
  StableEstimate estimate;
  for (int index = 0; index < 7000; ++index) {
    index % 7 < 3 ? estimate.add_sample(1) : estimate.skip_sample();
  }
  EXPECT_EQ(estimate.get_value(), std::nullopt);
}

}  // namespace
}  // namespace flowdisk
