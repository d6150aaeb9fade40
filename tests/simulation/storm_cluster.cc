#include "simulation/storm_cluster.h"

#include <gmock/gmock.h>

#include <algorithm>

#include "check/stalls.h"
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

/// For a reserved disk, the longest time for which one request is the oldest. For the others, whose
/// queues drain at their fair share, the longest time without a completion.
check::Period find_longest_stall(const check::CheckPlan& plan, check::DiskRecord record) {
  if (record.info.reservation == 0) {
    std::erase_if(record.requests, std::not_fn(&check::Request::is_demand));
    std::ranges::sort(record.requests, {}, &check::Request::completed);
    Duration previous_completion{};
    for (check::Request& request : record.requests) {
      request.scheduled =
          std::max(request.scheduled, std::exchange(previous_completion, request.completed));
    }
  }
  return check::check_stalls(plan, record.info, check::find_stalls(record)).longest_stall;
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
    const auto rate = static_cast<double>(disk->get_record().info.reservation);
    disk->start_workload({.rate = rate, .queue_depth = 64, .write_share = kWriteShare});
  }
  run_for(2s);
}

double StormCluster::expect_promises_held(Duration max_stall) {
  return sim::expect_promises_held(*this, max_stall);
}

double expect_promises_held(SimCluster& cluster, Duration max_stall) {
  EXPECT_THAT(cluster.finish_and_list_violations(), testing::IsEmpty());
  double stall_seconds = 0;
  for (const auto& disk : cluster.get_disks()) {
    const check::Period stall = find_longest_stall(cluster.get_plan(), disk->get_record());
    EXPECT_LT(stall.get_length(), to_seconds(max_stall))
        << disk->get_name() << " from " << stall.start;
    stall_seconds = std::max(stall_seconds, stall.get_length());
  }
  fmt::print("longest stall: {:.3f} s; with the draining of queues: {:.3f} s\n", stall_seconds,
             cluster.get_longest_stall());
  expect_intact_copies(cluster);
  return stall_seconds;
}

void expect_intact_copies(SimCluster& cluster) {
  EXPECT_TRUE(cluster.wait_until_replicated());
  for (const auto& disk : cluster.get_disks()) {
    EXPECT_EQ(read_every_copy(cluster, *disk), 0) << disk->get_name();
  }
  EXPECT_THAT(cluster.list_safety_violations(), testing::IsEmpty());
}

void pause_node(SimCluster& cluster, Node& node, Duration duration) {
  node.set_paused(true);
  cluster.run_for(duration);
  node.set_paused(false);
}

int count_down_servers(const pb::ClusterMap& map) {
  return static_cast<int>(std::ranges::count(map.servers(), false, &pb::ServerEntry::is_up));
}

}  // namespace flowdisk::sim
