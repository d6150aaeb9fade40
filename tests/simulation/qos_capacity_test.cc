// Reservations hold, and the measured capacity is right, when the bottleneck moves.
#include "simulation/qos_pool.h"

namespace flowdisk::sim {
namespace {

constexpr ByteRange kWorkingSet{0, 3 * kMiB};

TEST(SlowQosCapacity, ReadsAvoidADeviceThatSlowsDown) {
  QosPool pool;
  pool.add_reserved_disks({.load = 0.75, .workload = {.queue_depth = 32, .write_share = 0.1}});
  pool.add_storm_disks();
  pool.run_storm(2s);
  pool.get_server(1).get_role().set_model_speed(0.25);
  const check::Period period = pool.run_period(7s);
  EXPECT_NEAR(pool.get_measured_capacity(), 21'000, 400);
  pool.expect_promises(period, 0.95 * 21 / 24);
}

TEST(SlowQosCapacity, AdmissionOnAnIdlePoolCountsSlowWrites) {
  QosPool pool({.write_cost_factor = 4});
  const auto create_disk = [&](const std::string& name, int reservation) {
    return pool
        .call_api("POST", "/v1/disks",
                  {{"name", name}, {"size_bytes", kMiB}, {"reservation", reservation}})
        .status;
  };
  const auto get_capacity_iops = [&] {
    return pool.call_api("GET", "/v1/status").body.at("capacity_iops").get<double>();
  };
  // While the mix is unknown, half of the units count as writes: 24,000 / 2.5.
  EXPECT_EQ(create_disk("refused", 9000), 409);
  EXPECT_NEAR(get_capacity_iops(), 9600, 100);

  // With 30% writes, a request costs 0.7 + 0.3 x 2 x 4 reads.
  constexpr double kRequestCost = 3.1;
  pool.add_reserved_disks(
      {.load = 0.89 * 1.3 / kRequestCost, .workload = {.queue_depth = 32, .write_share = 0.3}});
  pool.expect_promises(pool.run_storm(), 0.88 * 1.3 / kRequestCost);
  pool.run_for(10s);
  EXPECT_NEAR(get_capacity_iops(), 24'000 / kRequestCost, 400);
}

TEST(SlowQosCapacity, CoordinatorsAreTheBottleneck) {
  QosPool pool({.network = {.bytes_per_second = 6000 * kUnitBytes}});
  pool.add_reserved_disks({.load = 0.35, .workload = {.queue_depth = 32, .range = kWorkingSet}});
  for (int index = 0; index < 24; ++index) {
    pool.add_greedy_disk({.queue_depth = 4, .sizes = {{256 * kKiB}}, .range = kWorkingSet});
  }
  pool.prefill_disks(kWorkingSet);
  pool.start_reserved_disks();
  for (size_t host = 0; host < pool.get_hosts().size(); ++host) {
    pool.cut_direct_paths(host);
  }
  pool.record_failover("every host loses its direct paths");
  pool.run_for(9s);
  pool.expect_promises(pool.run_storm(), 0.42);
}

TEST(SlowQosCapacity, HostNetworkIsTheBottleneck) {
  QosPool pool({.host_count = 1, .network = {.bytes_per_second = 10'000 * kUnitBytes}});
  pool.add_reserved_disks({.load = 0.3, .disk_count = 3});
  for (int index = 0; index < 8; ++index) {
    pool.add_greedy_disk({.queue_depth = 4, .write_share = 1, .sizes = {{kMiB}}});
  }
  // The link and the reserved reads together allow a utilization of 0.578.
  pool.expect_promises(pool.run_storm(), 0.53);
}

TEST(SlowQosCapacity, CompactionOfANearlyFullPool) {
  QosPool pool({.device_bytes = 128 * kMiB, .has_rebuild_reserve = false});
  pool.add_reserved_disks({.load = 0.5, .size_bytes = 12 * kMiB});
  for (int index = 0; index < 6; ++index) {
    pool.add_greedy_disk({.queue_depth = 32,
                          .write_share = 1,
                          .sizes = {{512}, {6 * kKiB}},
                          .range = {0, 12 * kMiB},
                          .alignment = 512});
  }
  pool.run_storm(10s);
  pool.expect_promises(pool.run_period(6s), 0.6);
}

}  // namespace
}  // namespace flowdisk::sim
