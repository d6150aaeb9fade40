// A server whose writes take long, but which is not late enough to leave, limits a disk with hot
// blocks (QOS-34).
#include <gmock/gmock.h>

#include "placement/striping.h"
#include "sim/cluster/cluster.h"
#include "simulation/open_bug.h"

namespace flowdisk::sim {
namespace {

constexpr double kRequestRate = 1960;

/// Returns the share of `kRequestRate` that a disk gets from 10 s after the device writes of a
/// server of its first stripe have slowed down to `write_latency`.
double measure_served_share(double zipf_exponent, Duration write_latency) {
  SimCluster cluster({.server_count = 12,
                      .layout = {.group_count = 192},
                      .server = {.device_model = DeviceModelConfig{.units_per_second = 12'500}},
                      .network = {.latency = {3ms, 3ms}}});
  SimDisk& disk = cluster.add_disk({.size_bytes = 8 * kMiB, .reservation = 2000});
  const pb::ClusterMap& map = cluster.get_map();
  const Striping striping(disk.get_placement_seed(), map.groups_size(), map.stripe_bytes());
  const ServerId server =
      map.groups(static_cast<int>(striping.locate_fragment({0, kUnitBytes}).group)).home_servers(0);
  disk.start_workload({.rate = kRequestRate,
                       .queue_depth = 128,
                       .alignment = kSectorBytes,
                       .zipf_exponent = zipf_exponent});
  cluster.run_for(1s);
  cluster.get_server(server).device.get_options().write_latency = {write_latency, write_latency};
  cluster.run_for(10s);
  return disk.measure_period(cluster.run_period(5s)).request_count / (5 * kRequestRate);
}

TEST(LateServer, LimitsNoDiskWithoutHotBlocks) { EXPECT_GE(measure_served_share(0, 35ms), 0.99); }

TEST(LateServer, LimitsNoDiskWithHotBlocks) {
  EXPECT_GE(measure_served_share(0.6, 5ms), 0.99);
  expect_unless_open_bug("QOS-34", measure_served_share(0.6, 35ms), testing::Ge(0.99));
}

}  // namespace
}  // namespace flowdisk::sim
