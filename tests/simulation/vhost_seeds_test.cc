// The fixed set of random runs over vhost-user-blk. `flowdisk-sim --vhost-user --seed N` repeats
// one with its log.
#include <gmock/gmock.h>

#include "sim/seeds/vhost_seed_run.h"

namespace flowdisk::sim {
namespace {

constexpr uint64_t kSeedsPerTest = 25;

class VhostSeeds : public testing::TestWithParam<uint64_t> {};

TEST_P(VhostSeeds, Pass) {
  for (uint64_t seed = GetParam(); seed < GetParam() + kSeedsPerTest; ++seed) {
    EXPECT_THAT(run_vhost_seed(seed).violations, testing::IsEmpty()) << "seed " << seed;
  }
}

INSTANTIATE_TEST_SUITE_P(, VhostSeeds, testing::Values(1));
INSTANTIATE_TEST_SUITE_P(Slow, VhostSeeds, testing::Range<uint64_t>(100, 300, kSeedsPerTest));

}  // namespace
}  // namespace flowdisk::sim
