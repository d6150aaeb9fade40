// Reservations beyond the capacity of the pool or of one server.
#include "simulation/open_bug.h"
#include "simulation/qos_pool.h"

namespace flowdisk::sim {
namespace {

class SlowQosOverload : public testing::TestWithParam<ManagerMode> {
 protected:
  void expect_proportional_shrink(double load) {
    pool.add_reserved_disks({.load = load / 2, .disk_count = 6});
    pool.add_reserved_disks({.load = load / 2,
                             .disk_count = 6,
                             .demand = 0,
                             .workload = {.queue_depth = 128, .sizes = {{32 * kKiB}}}});
    pool.add_storm_disks();
    pool.run_storm(6s);
    if (GetParam() == ManagerMode::kLive) {
      EXPECT_EQ(count_unmet_flows(), pool.reserved_disks.size());
    }
    const check::Period period = pool.run_period(6s);
    std::vector<double> shares;
    shares.reserve(pool.reserved_disks.size());
    for (SimDisk* disk : pool.reserved_disks) {
      shares.push_back(disk->measure_period(period).units_per_second /
                       static_cast<double>(disk->get_record().info.reservation));
    }
    const auto [lowest, highest] = std::ranges::minmax(shares);
    fmt::print("shares {:.3f} to {:.3f}; ", lowest, highest);
    EXPECT_LE(highest / lowest, 1.05);
    EXPECT_GE(lowest, 0.9 / load);
    pool.get_plan().reservation_scale = 0.85 / load;
    pool.expect_promises(period);
  }

  size_t count_unmet_flows() {
    return pool.call_api("GET", "/v1/flows?status=unmet").body.at("items").size();
  }

  QosPool pool{{.manager_mode = GetParam()}};
};

INSTANTIATE_TEST_SUITE_P(Modes, SlowQosOverload,
                         testing::Values(ManagerMode::kLive, ManagerMode::kDead),
                         testing::PrintToStringParamName());

TEST_P(SlowQosOverload, At120Percent) { expect_proportional_shrink(1.2); }

TEST_P(SlowQosOverload, At200Percent) { expect_proportional_shrink(2); }

/// At 5% of the capacity, one round over the greedy disks would take 20 s.
TEST(SlowQosFloor, GrowsWithTheWaitingFlowsAndEndsWithTheOverload) {
  QosPool pool({.server_count = 4, .server_capacity = 1000});
  pool.add_reserved_disks({.load = 0.6, .demand = 0});
  pool.add_reserved_disks({.load = 0.7, .disk_count = 1, .demand = 0});
  for (int index = 0; index < 400; ++index) {
    pool.add_greedy_disk(
        {.queue_depth = 1, .write_share = 0.25, .sizes = {{64 * kKiB}}, .alignment = 64 * kKiB});
  }
  pool.run_storm(30s);
  pool.reserved_disks.back()->stop_workloads();
  pool.run_for(3s);
  const check::Period period = pool.run_period(5s);
  pool.reserved_disks.pop_back();
  for (SimDisk* disk : pool.reserved_disks) {
    EXPECT_GE(disk->measure_period(period).units_per_second, disk->get_record().info.reservation);
  }
  EXPECT_LT(pool.measure_result(period).longest_stall_seconds, 10);
}

/// Runs a storm beside a disk that reserves `load`, and keeps 1,024 writes to one group in flight.
/// Returns the result of the other disks.
QosResult run_storm_beside_hot_group(QosPool& pool, double load) {
  const uint64_t row_bytes = uint64_t{pool.get_map().stripe_bytes()} * pool.get_map().groups_size();
  pool.add_reserved_disks(
      {.load = load,
       .disk_count = 1,
       .demand = 0,
       .size_bytes = 8192 * row_bytes,
       .workload = {
           .queue_depth = 1024, .write_share = 1, .sizes = {{64 * kKiB}}, .alignment = row_bytes}});
  const check::Period period = pool.run_storm(15s);
  pool.reserved_disks.pop_back();
  const QosResult result = pool.measure_result(period);
  EXPECT_GT(result.window_count, 0);
  EXPECT_LT(result.longest_stall_seconds, 10);
  return result;
}

TEST_P(SlowQosOverload, DeepQueueInOneGroupMissesAlone) {
  pool.add_reserved_disks(
      {.load = 0.45, .disk_count = 6, .demand = 0, .workload = {.queue_depth = 128}});
  EXPECT_EQ(run_storm_beside_hot_group(pool, 0.4).missed_count, 0U);
}

TEST(SlowSkew, DeepQueueInOneGroupMissesAloneAfterTheLossOfAServer) {
  QosPool pool({.server_count = 4, .server_capacity = 2500, .host_count = 3});
  pool.add_reserved_disks({.load = 0.156,
                           .disk_count = 3,
                           .demand = 0,
                           .workload = {.queue_depth = 16, .write_share = 0.3}});
  for (int index = 0; index < 2; ++index) {
    pool.add_greedy_disk({.queue_depth = 1, .write_share = 0.5, .sizes = {{kMiB}}});
  }
  pool.get_server(1).crash();
  pool.run_for(5s);
  EXPECT_EQ(run_storm_beside_hot_group(pool, 0.4).missed_count, 0U);
}

// Fails where the hottest stripes share a server. Only shedding moved such groups.
TEST_P(SlowQosOverload, DISABLED_ExtremeWriteSkew) {
  pool.add_reserved_disks(
      {.disk_count = 32,
       .workload = {.queue_depth = 32, .write_share = 0.7, .zipf_exponent = 1.5}});
  pool.add_storm_disks();
  pool.expect_promises(pool.run_storm(12s));
}

}  // namespace
}  // namespace flowdisk::sim
