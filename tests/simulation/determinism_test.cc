// Addresses, and with them the order of hash tables, differ between two processes of one program.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include "base/checksum.h"
#include "sim/cluster/metadata_backup.h"
#include "sim/seeds/seed_run.h"

namespace flowdisk::sim {
namespace {

/// The test runs again in a new process up to this call, and prints its own `digest` there.
void expect_digest_in_another_process(const std::string& digest) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  const auto print_and_exit = [&] {
    fmt::print(stderr, "digest{};", digest);
    std::_Exit(0);
  };
  EXPECT_EXIT(print_and_exit(), testing::ExitedWithCode(0), "digest" + digest + ";");
}

TEST(Determinism, SeedsOfEachKindRepeatInAnotherProcess) {
  std::string digest;
  for (const uint64_t first_seed : {kFirstRetentionSeed, kLeaveSeedOffset, kSnapshotSeedOffset,
                                    kFirstIndexSeed + kSnapshotSeedOffset + kLeaveSeedOffset}) {
    for (uint64_t seed = first_seed; seed < first_seed + 2; ++seed) {
      digest += fmt::format(" {:x}", run_seed(seed).trace_hash);
    }
  }
  expect_digest_in_another_process(digest);
}

// The manager stores estimates whose last bits depend on the order of a sum over these disks.
TEST(Determinism, StormOfManyReservedDisksRepeatsInAnotherProcess) {
  SimCluster cluster;
  for (size_t index = 0; index < 40; ++index) {
    SimDisk& disk = cluster.add_disk({.host = index % 2, .reservation = 20 + index});
    disk.start_workload({.queue_depth = 4, .write_share = 0.3});
  }
  std::string digest;
  for (int second = 0; second < 6; ++second) {
    cluster.run_for(1s);
    uint32_t checksum = 0;
    for (const MetadataEntry& entry : read_metadata(cluster)) {
      checksum += compute_crc32c(std::as_bytes(std::span(entry.value)));
    }
    digest += fmt::format(" {:x} {:x}", cluster.get_simulation().get_trace_hash(), checksum);
  }
  expect_digest_in_another_process(digest);
}

}  // namespace
}  // namespace flowdisk::sim
