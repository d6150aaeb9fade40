// What a pool needs for the target's 500 TiB.
#include <gmock/gmock.h>

#include "sim/cluster/cluster.h"
#include "simulation/open_bug.h"

namespace flowdisk::sim {
namespace {

double get_status_number(SimCluster& cluster, const std::string& key) {
  return cluster.call_api("GET", "/v1/status").body.at(key).get<double>();
}

TEST(SlowDataGrowth, SixteenMachinesOfTwelveDrivesAccept500TiB) {
  constexpr uint32_t kMachineCount = 16;
  constexpr uint64_t kDeviceBytes = 1024 * kGiB;
  constexpr double kTargetRawBytes = kMachineCount * 12 * 7.68e12;
  SimCluster cluster({.server_count = kMachineCount, .layout = {}, .device_bytes = kDeviceBytes});
  SimDisk& disk = cluster.add_disk({.size_bytes = 32 * kMiB});
  cluster.run_for(3s);
  const double free_bytes = get_status_number(cluster, "free_bytes");
  const double initial_used_bytes = get_status_number(cluster, "used_bytes");
  ASSERT_TRUE(disk.write_range({0, disk.get_size()}));
  cluster.run_for(3s);
  const double used_bytes_per_byte =
      (get_status_number(cluster, "used_bytes") - initial_used_bytes) / disk.get_size();
  const double raw_share = free_bytes / used_bytes_per_byte / (kMachineCount * kDeviceBytes);
  const double accepted_tib = raw_share * kTargetRawBytes / (1024 * kGiB);
  EXPECT_GE(accepted_tib, 460);
  expect_unless_open_bug("GROW-6", accepted_tib, testing::Ge(500));
}

struct StartCost {
  double index_bytes = 0;
  double read_bytes = 0;
};

/// Returns the costs of a store's recovery after a crash, with about `extent_count` extents.
StartCost measure_start_cost(ServerConfig config, uint64_t extent_count) {
  config.index_options.cache_bytes = 64 * kKiB;
  SimCluster cluster({.server_count = 2, .layout = {.group_count = 4}, .server = config});
  SimDisk& disk = cluster.add_disk({.size_bytes = extent_count * kSectorBytes});
  for (uint64_t sector = 0; sector < extent_count; ++sector) {
    disk.get_client().submit_request(check::RequestType::kWrite,
                                     {sector * kSectorBytes, kSectorBytes});
  }
  EXPECT_TRUE(cluster.wait_until([&] { return disk.get_client().is_idle(); }));
  ServerNode& server = cluster.get_server(0);
  cluster.run_for(2s);
  // The log since the checkpoint would hide what the checkpoint itself costs.
  const_cast<BlockStore*>(server.get_role().get_store())->request_checkpoint();
  cluster.run_for(5s);
  server.crash();
  const uint64_t initial_read_bytes = server.device.get_counters().read_bytes;
  server.start();
  EXPECT_TRUE(
      cluster.get_simulation().run_until([&] { return server.get_role().get_store() != nullptr; }));
  const BlockStore& store = *server.get_role().get_store();
  EXPECT_GE(store.get_index_status().entry_count, extent_count);
  return {static_cast<double>(store.get_space_usage().index_bytes),
          static_cast<double>(server.device.get_counters().read_bytes - initial_read_bytes)};
}

/// Returns the factors by which eight times as many extents raise the memory and the reads.
std::vector<double> measure_growth_factors(ServerConfig config) {
  config.device_model = DeviceModelConfig{.units_per_second = 50'000};
  const StartCost small = measure_start_cost(config, 16'384);
  const StartCost large = measure_start_cost(config, 131'072);
  return {large.index_bytes / small.index_bytes, large.read_bytes / small.read_bytes};
}

TEST(SlowDataGrowth, TheIndexMemoryAndTheRecoveryDoNotGrowByDefault) {
  EXPECT_THAT(measure_growth_factors({}), testing::Each(testing::Le(1.5)));
}

}  // namespace
}  // namespace flowdisk::sim
