// A server whose writes take long must not limit a disk with hot blocks (QOS-34).
#include <gmock/gmock.h>

#include "placement/striping.h"
#include "simulation/host_support.h"

namespace flowdisk::sim {
namespace {

using testing::AllOf;
using testing::Each;
using testing::IsEmpty;
using testing::Not;

constexpr double kRequestRate = 1960;

class LateServer : public testing::Test {
 protected:
  /// Slows the device writes of a server of the disk's first stripe down to `write_latency`.
  void slow_down_server(Duration write_latency) {
    const pb::ClusterMap& map = cluster.get_map();
    const Striping striping(disk.get_placement_seed(), map.groups_size(), map.stripe_bytes());
    const GroupId group = striping.locate_fragment({0, kUnitBytes}).group;
    cluster.get_server(map.groups(static_cast<int>(group)).home_servers(0))
        .device.get_options()
        .write_latency = {write_latency, write_latency};
  }

  /// Returns the share of `kRequestRate` that the disk gets from 10 s after the slowdown.
  double measure_served_share(double zipf_exponent, Duration write_latency,
                              uint64_t alignment = kSectorBytes) {
    disk.start_workload({.rate = kRequestRate,
                         .queue_depth = 128,
                         .alignment = alignment,
                         .zipf_exponent = zipf_exponent});
    cluster.run_for(1s);
    slow_down_server(write_latency);
    cluster.run_for(10s);
    return disk.measure_period(cluster.run_period(5s)).request_count / (5 * kRequestRate);
  }

  /// Returns the causes of the misses of writes that are too large to form runs.
  std::vector<std::string> list_causes_of_serialized_writes() {
    disk.start_workload(
        {.queue_depth = 32, .write_share = 1, .sizes = {{72 * kKiB}}, .range = {0, 72 * kKiB}});
    cluster.run_for(3s);
    std::vector<std::string> causes;
    const nlohmann::json page =
        call_api_checked(cluster, "GET", "/v1/events?type=reservation_unmet");
    for (const nlohmann::json& event : page.at("items")) {
      causes.push_back(event.at("cause"));
    }
    return causes;
  }

  SimCluster cluster{{.server_count = 12,
                      .layout = {.group_count = 192},
                      .server = {.device_model = DeviceModelConfig{.units_per_second = 12'500}},
                      .network = {.latency = {3ms, 3ms}}}};
  SimDisk& disk = cluster.add_disk({.size_bytes = 8 * kMiB, .reservation = 2000});
};

TEST_F(LateServer, LimitsNoDiskWithoutHotBlocks) { EXPECT_GE(measure_served_share(0, 35ms), 0.99); }

TEST_F(LateServer, LimitsNoDiskWithHotBlocks) { EXPECT_GE(measure_served_share(0.6, 35ms), 0.99); }

TEST_F(LateServer, LimitsNoDiskWithHotBlocksAtAShortLatency) {
  EXPECT_GE(measure_served_share(0.6, 5ms), 0.99);
}

TEST_F(LateServer, LimitsNoDiskWithAlignedHotBlocks) {
  EXPECT_GE(measure_served_share(0.6, 65ms, kUnitBytes), 0.99);
}

TEST_F(LateServer, IsTheCauseOfSerializedWrites) {
  slow_down_server(2ms);
  EXPECT_THAT(list_causes_of_serialized_writes(), AllOf(Not(IsEmpty()), Each("slow_server")));
}

TEST_F(LateServer, IsNotTheCauseWithoutASlowdown) {
  EXPECT_THAT(list_causes_of_serialized_writes(),
              AllOf(Not(IsEmpty()), Each("overlapping_requests")));
}

}  // namespace
}  // namespace flowdisk::sim
