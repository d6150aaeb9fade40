#include "simulation/storm_cluster.h"

#include <gmock/gmock.h>

#include <algorithm>

#include "sim/cluster/stored_data.h"

namespace flowdisk::sim {
namespace {

constexpr double kReservedShare = 0.55;
constexpr double kWriteShare = 0.3;

ClusterOptions set_server_speed(ClusterOptions options, double units_per_second) {
  options.server.device_model = {.units_per_second = units_per_second};
  options.device_bytes = 128 * kMiB;
  return options;
}

}  // namespace

StormCluster::StormCluster(ClusterOptions options, double server_units_per_second)
    : SimCluster(set_server_speed(std::move(options), server_units_per_second)) {
  const size_t host_count = get_hosts().size();
  const auto reservation =
      static_cast<uint64_t>(kReservedShare * get_plan().capacity / (1 + kWriteShare)) / host_count;
  const uint64_t size_bytes = std::max<uint64_t>(1, 6 / host_count) * kMiB;
  for (size_t host = 0; host < host_count; ++host) {
    add_disk({.host = host, .size_bytes = size_bytes, .reservation = reservation});
    add_disk({.host = host, .size_bytes = size_bytes});
  }
  add_disk({.size_bytes = kMiB, .limit = 50});
  for (const auto& disk : get_disks()) {
    disk->start_workload({.rate = static_cast<double>(disk->get_record().info.reservation),
                          .queue_depth = 64,
                          .write_share = kWriteShare});
  }
  run_for(2s);
}

void StormCluster::expect_promises_held(Duration max_stall) {
  EXPECT_THAT(finish_and_list_violations(), testing::IsEmpty());
  const double stall_seconds = get_longest_stall();
  fmt::print("longest stall: {:.3f} s\n", stall_seconds);
  EXPECT_LT(stall_seconds, to_seconds(max_stall));
  expect_intact_copies(*this);
}

void expect_intact_copies(SimCluster& cluster) {
  EXPECT_TRUE(cluster.wait_until_replicated());
  for (const auto& disk : cluster.get_disks()) {
    EXPECT_EQ(read_every_copy(cluster, *disk), 0) << disk->get_name();
  }
  EXPECT_THAT(cluster.list_safety_violations(), testing::IsEmpty());
}

int count_down_servers(const pb::ClusterMap& map) {
  return static_cast<int>(std::ranges::count(map.servers(), false, &pb::ServerEntry::is_up));
}

}  // namespace flowdisk::sim
