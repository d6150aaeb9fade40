#include <gtest/gtest.h>

#include <algorithm>
#include <set>

#include "sim/runtime/device.h"
#include "sim/runtime/metadata.h"

namespace flowdisk::sim {
namespace {

/// Returns the bytes of a 4 KiB write that survive a crash of `kind`.
size_t count_surviving_bytes(uint64_t seed, bool is_synced, CrashKind kind) {
  Simulation simulation(seed);
  SimDevice device(simulation, kMiB);
  SimProcess process(simulation);
  const auto storage = device.open(process);
  const Buffer page = Buffer::allocate(kStorageAlignment, kStorageAlignment);
  std::memset(page.data(), 1, page.size());
  storage->write(0, page, [&](const Result<>&) {
    if (is_synced) {
      storage->sync([](const Result<>&) {});
    }
  });
  simulation.run_for(1s);
  process.crash(kind);
  return std::ranges::count(device.read_now(0, page.size()).span(), std::byte{1});
}

TEST(SimDeviceTest, PowerLossLosesKeepsOrTearsOnlyUnsyncedWrites) {
  std::set<size_t> outcomes;
  for (uint64_t seed = 0; seed < 50; ++seed) {
    EXPECT_EQ(count_surviving_bytes(seed, true, CrashKind::kPowerLoss), kStorageAlignment);
    EXPECT_EQ(count_surviving_bytes(seed, false, CrashKind::kProcessExit), kStorageAlignment);
    outcomes.insert(count_surviving_bytes(seed, false, CrashKind::kPowerLoss));
  }
  EXPECT_TRUE(outcomes.contains(0));
  EXPECT_TRUE(outcomes.contains(kStorageAlignment));
  EXPECT_GT(outcomes.size(), 2);
}

TEST(SimMetadataTest, TransactionMayApplyAfterItsTimeout) {
  Simulation simulation;
  SimMetadata metadata(simulation, {.timeout_probability = 1});
  SimProcess process(simulation);
  const auto store = metadata.open(process);
  int timeout_count = 0;
  for (int index = 0; index < 30; ++index) {
    store->commit({.mutations = {{std::to_string(index), "value"}}},
                  [&](const Result<int64_t>& result) { timeout_count += result ? 0 : 1; });
  }
  ASSERT_TRUE(simulation.run_until([&] { return timeout_count == 30; }));
  const int64_t revision = metadata.get_revision();
  simulation.run_for(10s);
  EXPECT_GT(metadata.get_revision(), revision);
}

TEST(SimProcessTest, TimerFollowsDriftingClock) {
  Simulation simulation;
  SimProcess process(simulation, "a", {.offset = 5min, .drift = 0.01});
  const Time deadline = process.now() + 101s;
  bool has_expired = false;
  process.add_timer(deadline, [&] { has_expired = true; });
  ASSERT_TRUE(simulation.run_until([&] { return has_expired; }, 200s));
  EXPECT_GE(process.now(), deadline);
  EXPECT_NEAR(to_seconds(simulation.get_elapsed()), 100, 1e-6);
}

}  // namespace
}  // namespace flowdisk::sim
