// What a pool needs for the target's 500 TiB.
#include <gmock/gmock.h>

#include "sim/cluster/cluster.h"
#include "simulation/open_bug.h"

namespace flowdisk::sim {
namespace {

constexpr uint32_t kMachineCount = 16;
constexpr uint32_t kMachineDriveCount = 12;
constexpr uint64_t kDriveBytes = 7'680'000'000'000;
constexpr double kRawBytes = double{kDriveBytes} * kMachineDriveCount * kMachineCount;

/// The parameter is the number of servers on each machine.
class SlowTargetPool : public testing::TestWithParam<uint32_t> {
 protected:
  static ClusterOptions create_options() {
    const uint32_t server_count = kMachineCount * GetParam();
    return {.server_count = server_count,
            .servers_per_machine = GetParam(),
            .layout = {.group_count = std::max(480U, 16 * server_count)},
            .device_bytes = kDriveBytes * kMachineDriveCount / GetParam()};
  }

  nlohmann::json get_status() {
    cluster.run_for(3s);
    return cluster.call_api("GET", "/v1/status").body;
  }

  SimCluster cluster{create_options()};
};

// Reserved space stands for the data, which the servers count alike.
TEST_P(SlowTargetPool, GivesThreeEighthsOfItsDrivesToGuestsAndRebuildsAfterTheLossOfAMachine) {
  SimDisk& disk = cluster.add_disk({.size_bytes = 8 * kMiB});
  const nlohmann::json initial_status = get_status();
  ASSERT_TRUE(disk.write_range({0, disk.get_size()}));
  const double used_bytes =
      get_status()["used_bytes"].get<double>() - initial_status["used_bytes"].get<double>();
  EXPECT_NEAR(used_bytes / disk.get_size(), 2, 0.002);
  fmt::print("share of the drives: {:.4f}\n",
             initial_status["free_bytes"].get<double>() / 2 / kRawBytes);

  constexpr int kDiskCount = 128;
  const auto size_bytes = static_cast<uint64_t>(0.375 * kRawBytes / kDiskCount / kMiB + 1) * kMiB;
  ASSERT_GT(size_bytes * kDiskCount, 500 * kTiB);
  nlohmann::json disks;
  for (int index = 0; index < kDiskCount; ++index) {
    disks.push_back({{"name", fmt::format("vm-{}", index)},
                     {"size_bytes", size_bytes},
                     {"reserve_space", true}});
  }
  const ApiResult creation = cluster.call_api("POST", "/v1/bulk/create", {{"disks", disks}});
  ASSERT_EQ(creation.status, 201) << creation.body;
  EXPECT_TRUE(get_status()["has_rebuild_space"]);

  for (uint32_t server = 0; server < GetParam(); ++server) {
    cluster.get_server(server).crash();
  }
  cluster.run_for(3s);
  ASSERT_TRUE(cluster.wait_until_replicated());
  const int colocated_count = get_status()["colocated_groups"];
  double max_share = 0;
  const nlohmann::json servers = cluster.call_api("GET", "/v1/servers").body["items"];
  for (const nlohmann::json& server : servers) {
    max_share = std::max(
        max_share, (server["used_bytes"].get<double>() + server["reserved_bytes"].get<double>()) /
                       std::max(1.0, server["capacity_bytes"].get<double>()));
  }
  fmt::print("fullest server after the rebuild: {:.4f}\n", max_share);
  EXPECT_THAT(max_share, testing::AllOf(testing::Gt(0.94), testing::Lt(0.99)));
  EXPECT_TRUE(colocated_count == 0 || GetParam() > 1);
  expect_unless_open_bug("SPACE-40", colocated_count, testing::Eq(0));
}

INSTANTIATE_TEST_SUITE_P(Arrays, SlowTargetPool, testing::Values(1));
// It takes many minutes. `RebuildSpace.TheDrivesOfALostMachine*` covers its placement.
INSTANTIATE_TEST_SUITE_P(DISABLED_Drives, SlowTargetPool, testing::Values(kMachineDriveCount));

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
