// Reservations hold while the index on the device is merged, missed and collected.
#include "sim/cluster/prefill.h"
#include "simulation/qos_pool.h"

namespace flowdisk::sim {
namespace {

constexpr uint64_t kDiskBytes = 256 * kMiB;
/// One extent in each unit, so that every request needs an entry.
constexpr PrefillOptions kFullDisk{kDiskBytes / kUnitBytes, kSectorBytes, kUnitBytes};

const BlockStore& get_store(SimCluster& cluster, ServerId server) {
  return *cluster.get_server(server).get_role().get_store();
}

void prefill_reserved_disks(QosPool& pool) {
  for (const SimDisk* disk : pool.reserved_disks) {
    prefill_disk(pool, *disk, kFullDisk);
  }
  pool.run_for(3s);
}

TEST(SlowQosIndex, ReservationsHoldDuringMerges) {
  QosPool pool({.index = {.max_checkpoint_interval_bytes = 16 * kMiB}});
  pool.add_reserved_disks(
      {.size_bytes = kDiskBytes, .workload = {.queue_depth = 32, .write_share = 0.95}});
  pool.add_storm_disks();
  prefill_reserved_disks(pool);
  const double start = pool.run_storm(0s).start;
  int merge_count = 0;
  for (uint64_t run_count = 0; pool.get_seconds() < start + 10; pool.run_for(10ms)) {
    const uint64_t previous =
        std::exchange(run_count, get_store(pool, 0).get_index_status().run_count);
    merge_count += run_count < previous ? 1 : 0;
  }
  fmt::print("{} merges on server 0\n", merge_count);
  EXPECT_GE(merge_count, 2);
  pool.expect_promises({start, pool.get_seconds()}, 0.9);
}

TEST(SlowQosIndex, ReservationsHoldWhileTheCacheWarmsUp) {
  QosPool pool({.index = {.max_checkpoint_interval_bytes = 4 * kMiB}});
  pool.add_reserved_disks({.size_bytes = kDiskBytes});
  pool.add_storm_disks();
  prefill_reserved_disks(pool);
  ServerNode& server = pool.get_server(0);
  server.crash();
  server.start();
  ASSERT_TRUE(pool.wait_until([&] { return server.is_serving() && pool.is_fully_replicated(); }));
  const uint64_t cold_bytes = get_store(pool, 0).get_index_status().cached_bytes;
  const check::Period period = pool.run_storm();
  const uint64_t warm_bytes = get_store(pool, 0).get_index_status().cached_bytes;
  fmt::print("the cache of server 0 grew from {} to {} bytes\n", cold_bytes, warm_bytes);
  EXPECT_GT(warm_bytes, 4 * cold_bytes);
  // The misses do not count as utilization.
  pool.expect_promises(period, 0.9);
}

/// A miss about doubles the cost of a request, so these reservations take 89% of the devices.
TEST(SlowQosIndex, ReservationsHoldWithACacheThatAlwaysMisses) {
  QosPool pool({.index = {.cache_bytes = 64 * kKiB, .max_checkpoint_interval_bytes = 16 * kMiB}});
  pool.add_reserved_disks({.load = 0.89 / 2, .size_bytes = kDiskBytes});
  pool.add_storm_disks();
  prefill_reserved_disks(pool);
  const check::Period period = pool.run_storm();
  EXPECT_LT(pool.measure_utilization(period), 0.7);
  pool.expect_promises(period, 0.45);
}

TEST(SlowQosIndex, ReservationsHoldWhileALargeDiskIsDeleted) {
  constexpr PrefillOptions kPrefill{900'000, kSectorBytes, kUnitBytes};
  QosPool pool({.index = {.max_checkpoint_interval_bytes = 64 * kMiB}});
  pool.add_reserved_disks({});
  pool.add_storm_disks();
  const SimDisk& disk =
      pool.add_disk({.name = "large",

                     .size_bytes = kPrefill.extent_count * kPrefill.stride_bytes});
  prefill_disk(pool, disk, kPrefill);
  pool.run_for(3s);
  ASSERT_EQ(pool.call_api("POST", "/v1/disks/large/detach", {{"force", true}}).status, 200);
  const double start = pool.run_storm(1s).start;
  const uint64_t entry_count = get_store(pool, 0).get_index_status().entry_count;
  ASSERT_EQ(pool.call_api("DELETE", "/v1/disks/large").status, 200);
  ASSERT_EQ(pool.call_api("DELETE", "/v1/deleted-disks/large").status, 200);
  pool.run_for(1s);
  // The entries are erased in the background, for all of the measured period.
  const uint64_t remaining_count = get_store(pool, 0).get_index_status().entry_count;
  pool.run_for(6s);
  EXPECT_NE(get_store(pool, 0).get_maintenance_need(), MaintenanceNeed::kNone);
  fmt::print("the index of server 0 went from {} to {} entries\n", entry_count, remaining_count);
  EXPECT_LT(remaining_count, entry_count / 4);
  pool.expect_promises({start, pool.get_seconds()}, 0.9);
}

}  // namespace
}  // namespace flowdisk::sim
