// Pools whose servers keep nearly all of their index on the device.
#include <gmock/gmock.h>

#include "placement/map_transitions.h"
#include "placement/pool_version.h"
#include "protocol/metadata_keys.h"
#include "sim/cluster/stored_data.h"
#include "simulation/host_support.h"
#include "simulation/open_bug.h"
#include "simulation/single_group_cluster.h"
#include "simulation/storm_cluster.h"

namespace flowdisk::sim {
namespace {

using testing::IsEmpty;

ClusterOptions use_small_cache(ClusterOptions options, uint64_t cache_bytes) {
  options.server.index_options = {.cache_bytes = cache_bytes,
                                  .max_checkpoint_interval_bytes = 8 * kMiB};
  return options;
}

const BlockStore& get_store(SimCluster& cluster, ServerId server) {
  return *cluster.get_server(server).get_role().get_store();
}

/// Writes each block of the disk by itself, in a scattered order.
void write_blocks(SimCluster& cluster, SimDisk& disk, uint64_t block_bytes) {
  const uint64_t block_count = disk.get_size() / block_bytes;
  for (uint64_t index = 0; index < block_count; ++index) {
    disk.get_client().submit_request(check::RequestType::kWrite,
                                     {index * 1531 % block_count * block_bytes, block_bytes});
  }
  ASSERT_TRUE(cluster.wait_until([&] { return disk.get_client().is_idle(); }));
}

/// Returns false if the store cannot read the index of `group`.
bool scan_index(SimCluster& cluster, const ServerNode& server, GroupId group) {
  auto& store = const_cast<BlockStore&>(*server.get_role().get_store());
  for (KeyRange rest{group, {}, {UINT64_MAX, kMaxDiskBytes}}; rest.start < rest.end;) {
    std::optional<Result<RangePin>> pin;
    store.load_range(rest, kMaxPinExtentCount, [&](Result<RangePin> result) { pin = result; });
    if (!cluster.wait_until([&] { return pin.has_value(); }) || !*pin) {
      return false;
    }
    rest.start = (*pin)->range.end;
  }
  return true;
}

class SlowDamagedIndex : public testing::Test {
 protected:
  SlowDamagedIndex() {
    write_blocks(cluster, disk, 4 * kKiB);
    cluster.run_for(2s);
    server.crash();
  }

  SimCluster cluster{use_small_cache({.server_count = 3}, kKiB)};
  SimDisk& disk = cluster.add_disk({.size_bytes = 32 * kMiB});
  ServerNode& server = cluster.get_server(0);
};

TEST_F(SlowDamagedIndex, OnePageOfEachParityColumnCostsNothing) {
  std::optional<uint64_t> previous_offset;
  for (const uint64_t offset : list_index_nodes(server.device)) {
    if (!previous_offset || offset > *previous_offset + 64 * kStorageAlignment) {
      server.device.set_unreadable(offset);
      previous_offset = offset;
    }
  }
  server.start();
  expect_intact_copies(cluster);
  EXPECT_GT(server.device.get_counters().failed_read_count, 0U);
  EXPECT_THAT(server.get_fatal_errors(), IsEmpty());
}

TEST_F(SlowDamagedIndex, MorePagesCostACopyOfTheirKeysAndNotTheDevice) {
  const uint64_t store_id = cluster.get_map().servers(0).store_id();
  server.start();
  ASSERT_TRUE(cluster.wait_until_replicated());
  cluster.run_for(15s);
  // Some of the nodes belong to merged runs, or to the reverse tree.
  for (const uint64_t offset : list_index_nodes(server.device)) {
    const auto flip_bits = [&] {
      server.device.flip_bit(offset + 100);
      server.device.flip_bit(offset + 4 * kStorageAlignment + 101);
    };
    flip_bits();
    bool is_scanned = true;
    for (GroupId group = 0; is_scanned && group < cluster.get_options().layout.group_count;
         ++group) {
      is_scanned = scan_index(cluster, server, group);
    }
    if (!is_scanned) {
      break;
    }
    flip_bits();
  }
  ASSERT_TRUE(cluster.wait_until([&] { return !server.get_fatal_errors().empty(); }));
  const uint64_t written_bytes = server.device.get_counters().written_bytes;
  server.start();
  ASSERT_TRUE(disk.read_range({0, disk.get_size()}));
  ASSERT_TRUE(cluster.wait_until([&] { return server.is_serving(); }));
  cluster.run_for(30s);
  ASSERT_TRUE(cluster.wait_until_replicated());
  EXPECT_EQ(cluster.get_map().servers(0).store_id(), store_id);
  EXPECT_GT(get_store(cluster, 0).get_space_usage().used_bytes, disk.get_size() / 2);
  EXPECT_LT(server.device.get_counters().written_bytes - written_bytes, disk.get_size() / 4);
  expect_intact_copies(cluster);
  EXPECT_EQ(server.get_fatal_errors().size(), 1U);
}

TEST_F(SlowDamagedIndex, APageIsNotRewrittenBeforeTheJoin) {
  cluster.get_network().block_both_ways({server.get_name(), SimMetadata::kMachine});
  for (const uint64_t offset : list_index_nodes(server.device)) {
    server.device.set_unreadable(offset);
    server.start();
    ASSERT_TRUE(cluster.wait_until([&] { return server.get_role().get_store() != nullptr; }));
    cluster.run_for(1s);
    const uint64_t failed_read_count = server.device.get_counters().failed_read_count;
    for (GroupId group = 0; group < cluster.get_options().layout.group_count; ++group) {
      ASSERT_TRUE(scan_index(cluster, server, group));
    }
    ASSERT_TRUE(server.device.is_unreadable(offset));
    if (server.device.get_counters().failed_read_count > failed_read_count) {
      return;
    }
    server.device.set_unreadable(offset, false);
    server.crash();
  }
  FAIL() << "no scan has read an unreadable node";
}

int64_t count_migrated_servers(SimCluster& cluster) {
  return std::ranges::count_if(cluster.get_servers(), [](const ServerNode* server) {
    return server->is_serving() &&
           server->get_role().get_store()->get_index_status().format_version == 2;
  });
}

TEST(StoreMigration, RunsBesideWrites) {
  SimCluster cluster(select_store_format(store::kFirstFormat));
  SimDisk& disk = cluster.add_disk({.size_bytes = 8 * kMiB});
  write_blocks(cluster, disk, kUnitBytes);
  disk.start_workload({.rate = 200, .write_share = 0.5});
  cluster.run_for(5s);
  EXPECT_EQ(count_migrated_servers(cluster), 0);
  for (ServerNode* server : cluster.get_servers()) {
    server->config.migrates_store = true;
    server->restart();
  }
  EXPECT_TRUE(cluster.wait_until([&] { return count_migrated_servers(cluster) == 4; }));
  ASSERT_TRUE(cluster.stop_workloads());
  expect_intact_copies(cluster);
}

void set_pool_version(SimCluster& cluster, PoolVersion version) {
  pb::ClusterMap map = advance_epoch(cluster.get_map());
  map.set_pool_version(version);
  ASSERT_TRUE(cluster.get_metadata().commit_now(
      {.mutations = {{std::string(kMapKey), map.SerializeAsString()}}}));
}

/// Takes a pool whose stores have kept format 1 to the state before `upgrade finalize`.
void start_upgrade(SimCluster& cluster) {
  set_pool_version(cluster, kThirdPoolVersion);
  cluster.run_for(2s);
  for (ServerNode* server : cluster.get_servers()) {
    server->config.migrates_store = true;
    server->restart();
  }
  ASSERT_TRUE(cluster.wait_until_replicated());
  cluster.run_for(10s);
}

TEST(StoreMigration, WaitsUntilTheUpgradeIsFinalized) {
  SimCluster cluster(select_store_format(store::kFirstFormat));
  start_upgrade(cluster);
  EXPECT_EQ(count_migrated_servers(cluster), 0);
  set_pool_version(cluster, kCurrentPoolVersion);
  EXPECT_TRUE(cluster.wait_until([&] { return count_migrated_servers(cluster) == 4; }));
}

/// Four disks take a share of the stores' capacity. Three reserve 80% of the pool's 8,000 units/s.
class SlowFilledPool : public testing::Test {
 protected:
  void fill_pool(uint32_t store_format, uint64_t device_bytes, double used_share,
                 uint64_t request_bytes) {
    ClusterOptions options = select_store_format(store_format, {.device_bytes = device_bytes});
    options.server.has_rebuild_reserve = false;
    SimCluster& pool = cluster.emplace(options);
    const uint64_t capacity_bytes = get_store(pool, 0).get_space_usage().capacity_bytes;
    const uint64_t disk_bytes =
        static_cast<uint64_t>(used_share * capacity_bytes / 2) / kMiB * kMiB;
    for (int index = 0; index < 4; ++index) {
      write_blocks(pool,
                   pool.add_disk({.host = index % 2,
                                  .size_bytes = disk_bytes,
                                  .reservation = index < 3 ? kReservation : 0}),
                   request_bytes);
    }
  }

  void start_overwrites(uint64_t request_bytes) {
    for (int index = 0; index < 4; ++index) {
      cluster->get_disks()[index]->start_workload(
          {.rate = index < 3 ? 1.0 * kReservation / count_units(request_bytes) : 0,
           .queue_depth = 32,
           .write_share = 1,
           .sizes = {{request_bytes}},
           .alignment = request_bytes});
    }
  }

  /// Finalizes the upgrade of a pool that is 90% full, and returns the violations.
  std::vector<std::string> migrate_under_load(uint64_t device_bytes, uint64_t request_bytes) {
    fill_pool(store::kFirstFormat, device_bytes, 0.9, request_bytes);
    start_upgrade(*cluster);
    start_overwrites(request_bytes);
    cluster->run_for(8s);
    EXPECT_EQ(count_migrated_servers(*cluster), 0);
    set_pool_version(*cluster, kCurrentPoolVersion);
    cluster->run_for(8s);
    EXPECT_EQ(count_migrated_servers(*cluster), 4);
    return cluster->finish_and_list_violations();
  }

  static constexpr uint64_t kReservation = 8000 * 0.8 / 2 / 3;
  std::optional<SimCluster> cluster;
};

TEST_F(SlowFilledPool, ReservationsHoldWhileItsStoresMigrate) {
  EXPECT_THAT(migrate_under_load(256 * kMiB, kUnitBytes), IsEmpty());
}

TEST_F(SlowFilledPool, ReservationsHoldWhileItsTinyStoresMigrate) {
  const std::vector<std::string> violations = migrate_under_load(96 * kMiB, 4 * kKiB);
  EXPECT_THAT(violations, testing::Each(testing::HasSubstr("miss the reservation")));
  expect_unless_open_bug("GROW-8", violations, IsEmpty());
}

TEST_F(SlowFilledPool, ReservationsHoldWhileItIsOverwrittenThreeTimes) {
  // About the mean of a fleet.
  constexpr uint64_t kRequestBytes = 32 * kKiB;
  fill_pool(store::kSecondFormat, 96 * kMiB, 0.82, kRequestBytes);
  ASSERT_GT(get_store(*cluster, 0).get_space_usage().get_used_share(), 0.75);
  const auto count_device_bytes = [&] {
    uint64_t byte_count = 0;
    for (const ServerNode* server : cluster->get_servers()) {
      byte_count += server->device.get_counters().written_bytes;
    }
    return byte_count;
  };
  const auto count_client_bytes = [&] {
    uint64_t byte_count = 0;
    for (const auto& disk : cluster->get_disks()) {
      byte_count += disk->get_history().record.requests.size() * kRequestBytes;
    }
    return byte_count;
  };
  const uint64_t initial_device_bytes = count_device_bytes();
  const uint64_t stored_bytes = count_client_bytes();
  start_overwrites(kRequestBytes);
  while (count_client_bytes() < 4 * stored_bytes) {
    cluster->run_for(1s);
  }
  const double amplification =
      0.5 * (count_device_bytes() - initial_device_bytes) / (count_client_bytes() - stored_bytes);
  RecordProperty("write_amplification", fmt::format("{:.2f}", amplification));
  EXPECT_LT(amplification, 1.5);
  EXPECT_THAT(cluster->finish_and_list_violations(), IsEmpty());
}

constexpr uint64_t kTrimCount = 4096;

/// Returns a store's usage at `delay` after `kTrimCount` scattered writes and their trims.
SpaceUsage trim_uncached_sectors(uint64_t device_bytes, Duration delay) {
  ClusterOptions options = use_small_cache(
      {.server_count = 2, .layout = {.group_count = 1}, .device_bytes = device_bytes}, kKiB);
  options.server.index_options.max_checkpoint_interval_bytes = 128 * kKiB;
  SimCluster cluster(options);
  SimDisk& disk = cluster.add_disk({.size_bytes = 16 * kMiB});
  for (const auto type : {check::RequestType::kWrite, check::RequestType::kTrim}) {
    for (uint64_t index = 0; index < kTrimCount; ++index) {
      disk.get_client().submit_request(type, {index * 1531 % kTrimCount * 4 * kKiB, kSectorBytes});
    }
    EXPECT_TRUE(cluster.wait_until([&] { return disk.get_client().is_idle(); }));
  }
  cluster.run_for(delay);
  const SpaceUsage usage = get_store(cluster, 0).get_space_usage();
  expect_intact_copies(cluster);
  return usage;
}

TEST(StoreIndex, TombstonesWithUncachedNeighborsTakeAtMostOnePercent) {
  const SpaceUsage usage = trim_uncached_sectors(16 * kMiB, 3s);
  EXPECT_LE(usage.tombstone_bytes, usage.capacity_bytes / 100);
}

TEST(StoreIndex, TombstonesWithUncachedNeighborsAreMergedInALargeStore) {
  // A tombstone takes 168 bytes. Each round of a sweep waits for a poll of the map.
  EXPECT_LT(trim_uncached_sectors(kGiB, 10s).tombstone_bytes, 168 * kTrimCount / 16);
}

// 8,000 device units/s. With a read of the index for each request, the two disks reserve 60%.
TEST(SlowStoreIndex, ReservationsHoldWithAColdCacheDuringMergesAndADeletion) {
  constexpr uint64_t kReservation = 800;
  SimCluster cluster(use_small_cache({.device_bytes = 512 * kMiB}, 32 * kKiB));
  for (int index = 0; index < 4; ++index) {
    write_blocks(cluster,
                 cluster.add_disk({.host = index % 2,
                                   .size_bytes = index == 3 ? 16 * kMiB : 64 * kMiB,
                                   .reservation = index < 2 ? kReservation : 0}),
                 index == 3 ? kKiB : kUnitBytes);
  }
  for (int index = 0; index < 2; ++index) {
    cluster.get_disks()[index]->start_workload({.rate = kReservation, .write_share = 0.5});
  }
  cluster.get_disks()[2]->start_workload({.queue_depth = 64, .write_share = 1});
  cluster.run_for(5s);
  const uint64_t entry_count = get_store(cluster, 0).get_index_status().entry_count;
  cluster.get_disks()[3]->get_client().close();
  const std::string target = "/v1/disks/" + cluster.get_disks()[3]->get_name();
  call_api_checked(cluster, "POST", target + "/detach");
  call_api_checked(cluster, "DELETE", target, {{"purge", true}});
  cluster.run_period(15s);
  EXPECT_LT(get_store(cluster, 0).get_index_status().entry_count, entry_count * 3 / 4);
  EXPECT_THAT(cluster.finish_and_list_violations(), IsEmpty());
}

double get_capacity_iops(SimCluster& cluster) {
  return cluster.call_api("GET", "/v1/status").body.at("capacity_iops").get<double>();
}

// Each server has 16,384 entries, which is 20 times its cache.
TEST(SlowStoreIndex, ReservationsHoldAt85PercentOfTheReportedCapacityWithAColdCache) {
  constexpr int kDiskCount = 4;
  /// Half of the requests are writes, which use two servers.
  constexpr double kRequestCost = 1.5;
  SimCluster cluster(use_small_cache({.device_bytes = 512 * kMiB}, 24 * kKiB));
  for (int index = 0; index < kDiskCount; ++index) {
    write_blocks(cluster, cluster.add_disk({.host = index % 2, .size_bytes = 64 * kMiB}),
                 kUnitBytes);
  }
  // The manager lowers its estimates every two minutes.
  cluster.run_for(250s);
  const uint64_t reservation = 0.85 * get_capacity_iops(cluster) / kRequestCost / (kDiskCount - 1);
  for (const auto& disk : std::span(cluster.get_disks()).subspan(1)) {
    call_api_checked(cluster, "PUT", "/v1/disks/" + disk->get_name() + "/policy",
                     {{"reservation", reservation}});
    disk->get_history().record.info.reservation = reservation;
  }
  cluster.run_for(1s);
  for (const auto& disk : std::span(cluster.get_disks()).subspan(1)) {
    disk->start_workload(
        {.rate = static_cast<double>(reservation), .queue_depth = 32, .write_share = 0.5});
  }
  cluster.get_disks()[0]->start_workload({.queue_depth = 64, .write_share = 0.5});
  cluster.run_for(15s);
  EXPECT_NEAR((kDiskCount - 1) * reservation / get_capacity_iops(cluster), 0.85, 0.03);
  EXPECT_NEAR(get_capacity_iops(cluster), 8000 / kRequestCost / 2, 200);
  EXPECT_THAT(cluster.finish_and_list_violations(), IsEmpty());
}

}  // namespace
}  // namespace flowdisk::sim
