// The fixed set of random fault runs. `flowdisk-sim --seed N` repeats one with its log.
#include <gmock/gmock.h>

#include "sim/seeds/seed_run.h"
#include "simulation/open_bug.h"

namespace flowdisk::sim {
namespace {

constexpr uint64_t kSeedsPerTest = 50;

void expect_seeds_pass(uint64_t first_seed, uint64_t seed_count) {
  for (uint64_t seed = first_seed; seed < first_seed + seed_count; ++seed) {
    EXPECT_THAT(run_seed(seed).violations, testing::IsEmpty()) << "seed " << seed;
  }
}

class SlowSeeds : public testing::TestWithParam<uint64_t> {};

TEST_P(SlowSeeds, Pass) { expect_seeds_pass(GetParam(), kSeedsPerTest); }

INSTANTIATE_TEST_SUITE_P(, SlowSeeds, testing::Range<uint64_t>(100, 600, kSeedsPerTest));
INSTANTIATE_TEST_SUITE_P(Migrations, SlowSeeds,
                         testing::Range(kFirstMigrationSeed,
                                        kFirstMigrationSeed + 3 * kSeedsPerTest, kSeedsPerTest));

INSTANTIATE_TEST_SUITE_P(SecondFormat, SlowSeeds,
                         testing::Range(kFirstIndexSeed, kFirstIndexSeed + 2 * kSeedsPerTest,
                                        kSeedsPerTest));

INSTANTIATE_TEST_SUITE_P(Leaves, SlowSeeds,
                         testing::Values(kLeaveSeedOffset, kFirstIndexSeed + kLeaveSeedOffset));

TEST(SlowSnapshotSeeds, Pass) {
  expect_seeds_pass(kFirstIndexSeed + kSnapshotSeedOffset, 15);
  expect_seeds_pass(kSnapshotSeedOffset + kLeaveSeedOffset, 15);
}

TEST(Seeds, PassWithSnapshots) { expect_seeds_pass(kSnapshotSeedOffset, 5); }

TEST(Seeds, PassWithRestores) { expect_seeds_pass(kFirstRestoreSeed, 10); }

TEST(SlowRestoreSeeds, Pass) { expect_seeds_pass(kFirstRestoreSeed + 10, 2 * kSeedsPerTest); }

TEST(Seeds, PassWithLeaves) { expect_seeds_pass(kLeaveSeedOffset + kSeedsPerTest, 5); }

TEST(Seeds, PassInTheSecondFormat) { expect_seeds_pass(kFirstIndexSeed, 8); }

TEST(SlowLargePoolSeeds, Pass) { expect_seeds_pass(kFirstLargePoolSeed, 3); }

TEST(Seeds, Pass) { expect_seeds_pass(1, 20); }

TEST(Seeds, PassWithMigrations) { expect_seeds_pass(kFirstMigrationSeed, 5); }

/// Any change of a message gives these seeds another schedule, so a pass does not show a fix.
void check_seed_with_stall(std::string_view bug_id, uint64_t seed) {
  const auto violations = run_seed(seed).violations;
  EXPECT_THAT(violations, testing::Each(testing::HasSubstr("stalled a disk")));
  expect_unless_open_bug(bug_id, violations, testing::IsEmpty());
}

TEST(Seeds, PassWithAPauseJustAfterTheFirstJoin) { expect_seeds_pass(31400076, 1); }

TEST(Seeds, PassWithAServerThatCannotConnect) { expect_seeds_pass(3001675, 1); }

TEST(Seeds, PassWithASecondMerge) { check_seed_with_stall("FAIL-16", 730338); }

TEST(Seeds, ASeedReproducesItsRunAndAnotherSeedDoesNot) {
  std::vector<uint64_t> trace_hashes;
  for (uint64_t seed = 21; seed < 31; ++seed) {
    const uint64_t trace_hash = run_seed(seed).trace_hash;
    EXPECT_THAT(trace_hashes, testing::Not(testing::Contains(trace_hash)));
    trace_hashes.push_back(trace_hash);
  }
  // The heap addresses, and with them the order of hash tables, differ from the first runs.
  for (uint64_t seed = 21; seed < 31; ++seed) {
    EXPECT_EQ(run_seed(seed).trace_hash, trace_hashes[seed - 21]) << "seed " << seed;
  }
}

}  // namespace
}  // namespace flowdisk::sim
