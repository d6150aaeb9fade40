// After a plain power loss, a late server has writes that were never acknowledged. Whichever of
// them the next owner rewrites, each sector must stay linearizable (STALE-32).
#include <gmock/gmock.h>

#include <random>

#include "sim/cluster/stored_data.h"
#include "simulation/single_group_cluster.h"

namespace flowdisk::sim {
namespace {

constexpr uint64_t kDiskBytes = kMiB;

class LateWriteSeeds : public testing::TestWithParam<int> {
 protected:
  uint64_t choose_below(uint64_t limit) { return random() % limit; }

  void start_workload(double rate, double write_share) {
    disk.start_workload({.rate = rate,
                         .write_share = write_share,
                         .trim_share = 0.05,
                         .zero_share = 0.05,
                         .sizes = {{kSectorBytes}, {3 * kSectorBytes}, {kUnitBytes}},
                         .alignment = kSectorBytes});
  }

  void crash_owner() {
    disk.stop_workloads();
    cluster.get_host(owner).crash(CrashKind::kPowerLoss);
    disk.close_clients(cluster.get_host(owner).config.socket_directory);
  }

  void attach_disk() {
    cluster.get_host(owner).start();
    owner = choose_below(2);
    ASSERT_TRUE(cluster.attach_disk(disk, owner));
    start_workload(/*rate=*/5.0 + static_cast<double>(choose_below(20)), /*write_share=*/0.2);
  }

  /// Each server misses some of the last writes. Server 0 stays down.
  void cut_power() {
    start_workload(/*rate=*/500, /*write_share=*/0.8);
    cluster.run_for(1s);
    if (choose_below(3) == 0) {
      cluster.get_server(0).crash(CrashKind::kPowerLoss);
      cluster.run_for(choose_below(2000) * 1ms);
    }
    for (ServerNode* server : cluster.get_servers()) {
      server->frame_filter = [this](const Identity&, const Frame& frame) {
        return frame.type == MessageType::kIoRequest && choose_below(2) == 0 ? kDropFrame
                                                                             : kDeliverFrame;
      };
    }
    cluster.run_for(100ms);
    crash_owner();
    for (ServerNode* server : cluster.get_servers()) {
      server->crash(CrashKind::kPowerLoss);
      server->frame_filter = nullptr;
    }
    for (const ServerId index : {1, 2, 3}) {
      cluster.get_server(index).start();
    }
  }

  void inject_fault() {
    if (const uint64_t choice = choose_below(10); choice < 3) {
      cluster.get_server(choice).restart(CrashKind::kPowerLoss);
    } else if (choice == 3) {
      crash_owner();
      attach_disk();
    } else if (choice == 4) {
      cluster.get_host(owner).restart();
    }
  }

  std::mt19937_64 random{static_cast<uint64_t>(GetParam())};
  SimCluster cluster{{.seed = random(), .layout = {.group_count = 2}}};
  SimDisk& disk = cluster.add_disk({.size_bytes = kDiskBytes});
  size_t owner = 0;
};

TEST_P(LateWriteSeeds, KeepEverySectorLinearizable) {
  cut_power();
  cluster.run_for(choose_below(8000) * 1ms);
  attach_disk();
  cluster.run_for(9s);
  if (choose_below(3) == 0) {
    inject_fault();
  }
  cluster.get_server(0).start();
  ASSERT_TRUE(cluster.wait_until([&] { return cluster.get_map().servers(0).is_up(); }));
  cluster.run_for(choose_below(50) * 1ms);
  inject_fault();
  cluster.run_for(20s);
  ASSERT_TRUE(cluster.stop_workloads());
  ASSERT_TRUE(cluster.wait_until_replicated());
  EXPECT_TRUE(disk.read_range({0, kDiskBytes}));
  read_every_copy(cluster, disk);
  read_every_copy(cluster, disk);
  EXPECT_THAT(cluster.list_safety_violations(), testing::IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(Seeds, LateWriteSeeds, testing::Range(0, 40));

}  // namespace
}  // namespace flowdisk::sim
