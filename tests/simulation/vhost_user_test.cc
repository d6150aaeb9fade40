// The promises, for a VM on vhost-user-blk. It sees one request across a restart of the agent.
#include <filesystem>

#include "simulation/host_support.h"

namespace flowdisk::sim {
namespace {

using testing::IsEmpty;

SimDisk& add_vhost_disk(SimCluster& cluster, DiskOptions options) {
  SimDisk& disk = cluster.add_disk(std::move(options));
  disk.use_vhost_user();
  return disk;
}

TEST(VhostUser, OverlappingRequestsStayLinearizableAcrossAgentCrashes) {
  for (const uint64_t seed : {1, 2, 3}) {
    SimCluster cluster({.seed = seed});
    SimDisk& disk = add_vhost_disk(cluster, {});
    disk.start_workload(
        {.queue_depth = 2, .write_share = 1, .sizes = {{512 * kKiB}}, .range = {0, kMiB}});
    disk.start_workload({.queue_depth = 30, .write_share = 0.3, .range = {0, 128 * kKiB}});
    for (int index = 1; index <= 12; ++index) {
      cluster.run_for(100ms + index * 13ms);
      cluster.get_host(0).restart();
    }
    cluster.run_for(500ms);
    EXPECT_LT(cluster.get_longest_stall(), 1);
    EXPECT_THAT(cluster.finish_and_list_violations(), IsEmpty());
  }
}

TEST(VhostUser, RepeatedWriteDoesNotReplaceALaterOneThatHasCompleted) {
  SimCluster cluster;
  SimDisk& disk = add_vhost_disk(cluster, {.reservation = 2000});
  DiskClient& client = disk.get_client();
  const uint64_t stripe_bytes = cluster.get_map().stripe_bytes();
  for (uint64_t boundary = stripe_bytes; boundary <= 12 * stripe_bytes; boundary += stripe_bytes) {
    const ByteRange first_sector{boundary - kSectorBytes, kSectorBytes};
    ASSERT_TRUE(disk.write_range(first_sector));
    // At some boundaries, the write takes effect in the first stripe and stays incomplete.
    cluster.get_server(0).set_paused(true);
    client.submit_request(check::RequestType::kWrite, {first_sector.offset, 2 * kSectorBytes});
    for (const auto type : {check::RequestType::kRead, check::RequestType::kWrite}) {
      cluster.run_for(20ms);
      client.submit_request(type, first_sector);
    }
    cluster.run_for(20ms);
    cluster.get_host(0).restart();
    cluster.get_server(0).set_paused(false);
    ASSERT_TRUE(cluster.wait_until([&] { return client.is_idle(); }));
    ASSERT_TRUE(disk.read_range(first_sector));
  }
  EXPECT_THAT(cluster.list_safety_violations(), IsEmpty());
}

TEST(VhostUser, ReservationAndLimitHoldInAStorm) {
  SimCluster cluster;
  SimDisk& reserved = add_vhost_disk(cluster, {.reservation = 2000});
  SimDisk& limited = add_vhost_disk(cluster, {.limit = 300});
  for (const size_t host : {0, 0, 1, 1}) {
    add_vhost_disk(cluster, {.host = host}).start_workload({.queue_depth = 128});
  }
  reserved.start_workload({.queue_depth = 64});
  limited.start_workload({.queue_depth = 64});
  const check::Period period = cluster.run_period(7s);
  EXPECT_GE(reserved.measure_period(period).units_per_second, 2000);
  EXPECT_THAT(cluster.finish_and_list_violations(), IsEmpty());
}

TEST(VhostUser, LimitHoldsForAGuestThatPauses) {
  SimCluster cluster;
  SimDisk& disk = add_vhost_disk(cluster, {.limit = 100});
  disk.start_workload({.queue_depth = 256});
  for (const Duration pause : {300ms, 2000ms, 6000ms}) {
    cluster.run_for(7s);
    disk.get_client().get_guest().set_paused(true);
    cluster.run_for(pause);
    disk.get_client().get_guest().set_paused(false);
  }
  cluster.run_for(7s);
  EXPECT_THAT(cluster.finish_and_list_violations(), IsEmpty());
}

TEST(VhostUser, LimitHoldsAfterAReadOfSeveralParts) {
  // One window's budget is 78 MiB, so the exception for a larger request does not apply.
  constexpr uint64_t kLimit = 2000;
  // Returns the units per second in the 5 s window that begins with the read's completion.
  const auto measure_rate_after_read = [](uint64_t read_bytes) {
    SimCluster cluster;
    SimDisk& disk = add_vhost_disk(cluster, {.size_bytes = read_bytes, .limit = kLimit});
    EXPECT_TRUE(disk.get_client().execute_request(check::RequestType::kRead, {0, read_bytes}, 20s));
    const double start_seconds = cluster.get_seconds() - 0.1;
    disk.start_workload({.queue_depth = 8, .write_share = 0, .sizes = {{64 * kKiB}}});
    cluster.run_for(5s);
    const double rate = disk.measure_period({start_seconds, start_seconds + 5}).units_per_second;
    EXPECT_GT(rate, 0.9 * kLimit) << "read_bytes=" << read_bytes;
    return rate;
  };
  EXPECT_LE(measure_rate_after_read(kMaxRequestBytes), kLimit);
  EXPECT_LE(measure_rate_after_read(2 * kMaxRequestBytes), kLimit);
}

TEST(VhostUser, LimitHoldsAcrossARestartAfterAReadOfSeveralParts) {
  constexpr uint64_t kLimit = 2000;
  constexpr uint64_t kReadBytes = 2 * kMaxRequestBytes;
  const auto measure_rate_after_restart = [&](bool is_state_lost) {
    SimCluster cluster;
    SimDisk& disk = add_vhost_disk(cluster, {.size_bytes = kReadBytes, .limit = kLimit});
    EXPECT_TRUE(disk.get_client().execute_request(check::RequestType::kRead, {0, kReadBytes}, 20s));
    const double start_seconds = cluster.get_seconds() - 0.1;
    cluster.get_host(0).crash();
    if (is_state_lost) {
      cluster.get_host(0).state_file.contents.clear();
    }
    cluster.get_host(0).start();
    disk.start_workload({.queue_depth = 8, .write_share = 0, .sizes = {{64 * kKiB}}});
    cluster.run_for(5s);
    return disk.measure_period({start_seconds, start_seconds + 5}).units_per_second;
  };
  EXPECT_LE(measure_rate_after_restart(/*is_state_lost=*/false), kLimit);
  EXPECT_LE(measure_rate_after_restart(/*is_state_lost=*/true), kLimit);
}

TEST(VhostUser, SuspendingALimitedGuestTakesASecondAndKeepsTheLimit) {
  SimCluster cluster;
  SimDisk& disk = add_vhost_disk(cluster, {.limit = 200});
  disk.start_workload({.queue_depth = 256, .sizes = {{64 * kKiB}}});
  EXPECT_GT(disk.measure_period(cluster.run_period(20s)).units_per_second, 0.97 * 200);
  DiskClient& client = disk.get_client();
  client.get_guest().set_paused(true);
  client.get_front_end().stop_queues();
  EXPECT_TRUE(
      cluster.wait_until([&] { return client.get_front_end().are_queues_stopped(); }, 1200ms));
  cluster.run_for(6s);
  client.get_front_end().start_queues();
  cluster.run_for(1ms);
  client.get_guest().set_paused(false);
  cluster.run_for(7s);
  EXPECT_THAT(cluster.finish_and_list_violations(), IsEmpty());
}

TEST(VhostUser, UnreservedGuestIsInTheSurplusClassOnlyWhileItIsGreedy) {
  SimCluster cluster;
  SimDisk& disk = add_vhost_disk(cluster, {});
  const auto get_class_during = [&](const WorkloadOptions& workload) {
    disk.start_workload(workload);
    cluster.run_for(5s);
    disk.stop_workloads();
    return disk.get_client().get_front_end().get_channel()->traffic_class;
  };
  const WorkloadOptions light{.rate = 20, .flush_share = 0.3};
  EXPECT_EQ(get_class_during(light), TrafficClass::kDefault);
  EXPECT_EQ(get_class_during({.rate = 1000}), TrafficClass::kSurplus);
  EXPECT_EQ(get_class_during(light), TrafficClass::kDefault);
  EXPECT_EQ(get_class_during({.rate = 2000, .write_share = 0, .flush_share = 1}),
            TrafficClass::kSurplus);
  EXPECT_EQ(get_class_during(light), TrafficClass::kDefault);
}

TEST(VhostUser, FencedGuestDoesNotReachALaterAttachment) {
  SimCluster cluster;
  SimDisk& disk = add_vhost_disk(cluster, {});
  disk.start_workload({.write_share = 1, .range = {0, kMiB}});
  cluster.run_for(1s);
  for (const size_t host : {1, 0}) {
    ASSERT_TRUE(cluster.attach_disk(disk, host));
    ASSERT_TRUE(disk.write_range({0, kMiB}));
    cluster.run_for(3s);
    ASSERT_TRUE(disk.read_range({0, kMiB}));
  }
  EXPECT_THAT(cluster.list_safety_violations(), IsEmpty());
}

TEST(VhostUser, LimitedGuestDoesNotWaitForTheQueueOfABackup) {
  SimCluster cluster;
  SimDisk& disk = cluster.add_disk({.limit = 100});
  DiskClient& backup = disk.get_client();
  DiskClient guest(cluster.get_client_environment(), disk.get_history(),
                   std::filesystem::path(backup.get_socket_path())
                       .replace_extension(DiskClient::kVhostUserExtension),
                   0);
  disk.start_workload({.queue_depth = 64, .write_share = 0, .sizes = {{256 * kKiB}}});
  cluster.run_for(6s);
  for (int index = 0; index < 5; ++index) {
    EXPECT_TRUE(guest.execute_request(check::RequestType::kWrite, {0, kUnitBytes}, 2s));
  }
}

TEST(VhostUser, BackupWithOneReadInFlightSharesTheLimitByUnits) {
  for (const uint64_t read_bytes : {256 * kKiB, kMiB}) {
    SimCluster cluster;
    SimDisk& disk = cluster.add_disk({.limit = 200});
    DiskClient backup(cluster.get_client_environment(), disk.get_history(),
                      disk.get_client().get_socket_path(), 0);
    disk.use_vhost_user();
    disk.start_workload({.queue_depth = 16, .write_share = 0, .sizes = {{4 * kKiB}}});
    cluster.run_for(6s);
    const double start_seconds = cluster.get_seconds();
    constexpr uint64_t kBackupBytes = 16 * kMiB;
    for (uint64_t offset = 0; offset < kBackupBytes; offset += read_bytes) {
      ASSERT_TRUE(backup.execute_request(check::RequestType::kRead, {offset, read_bytes}, 5s));
    }
    const double seconds = cluster.get_seconds() - start_seconds;
    EXPECT_NEAR(static_cast<double>(count_units(kBackupBytes)) / seconds, 100, 20);
  }
}

TEST(VhostUser, GuestBelowTheLimitDoesNotStarveALargeRead) {
  // Just below and just above one window's budget.
  for (const uint64_t read_bytes : {499 * kUnitBytes, 512 * kUnitBytes}) {
    SimCluster cluster;
    SimDisk& disk = cluster.add_disk({.limit = 100});
    DiskClient backup(cluster.get_client_environment(), disk.get_history(),
                      disk.get_client().get_socket_path(), 0);
    disk.use_vhost_user();
    disk.start_workload({.rate = 2, .write_share = 0, .sizes = {{4 * kKiB}}});
    cluster.run_for(6s);
    for (int index = 0; index < 3; ++index) {
      EXPECT_TRUE(backup.execute_request(check::RequestType::kRead, {0, read_bytes}, 20s))
          << "read " << index << " of " << read_bytes << " bytes";
    }
  }
}

}  // namespace
}  // namespace flowdisk::sim
