// Writes in doubt exceed the room that a store has for their retained versions.
#include <gmock/gmock.h>

#include <algorithm>
#include <ranges>

#include "sim/cluster/stored_data.h"
#include "simulation/open_bug.h"
#include "simulation/single_group_cluster.h"

namespace flowdisk::sim {
namespace {

using testing::IsEmpty;

ClusterOptions create_options() {
  ClusterOptions options{
      .server_count = 3, .layout = {.group_count = 1}, .device_bytes = 32 * kMiB};
  options.server.has_rebuild_reserve = false;
  options.manager.has_rebuild_reserve = false;
  return options;
}

/// The only group has home servers 0 and 1, whose stores are three quarters full.
class HistoryReserve : public testing::Test {
 protected:
  static constexpr uint64_t kFragmentCount = 240;

  void create_disks(uint64_t disk_count) {
    for (uint64_t index = 0; index < disk_count; ++index) {
      SimDisk& disk =
          cluster.add_disk({.size_bytes = kFragmentCount / disk_count * kMaxFragmentBytes});
      ASSERT_TRUE(disk.write_range({0, disk.get_size()}));
    }
    cluster.run_for(2s);
  }

  /// The writes reach only server 0.
  void start_overwrites() {
    SingleGroupCluster::delay_messages(cluster.get_server(1), &Message::is_write);
    for (const auto& disk : cluster.get_disks()) {
      disk->get_client().set_queue_depth(kFragmentCount);
      for (uint64_t offset = 0; offset < disk->get_size(); offset += kMaxFragmentBytes) {
        disk->get_client().submit_request(check::RequestType::kWrite, {offset, kMaxFragmentBytes});
      }
    }
    cluster.run_for(4s);
  }

  int count_unreadable_disks() {
    return std::ranges::count_if(cluster.get_disks(), [](const auto& disk) {
      return !disk->read_range({0, disk->get_size()});
    });
  }

  /// The clients read the acknowledged versions from server 1, whose copy is then damaged.
  void damage_acknowledged_versions() {
    cluster.get_host(0).crash();
    SingleGroupCluster::delay_messages(cluster.get_server(2), [](const Message& message) {
      return message.peer.sync_reply().has_end();
    });
    cluster.get_server(0).crash();
    cluster.get_server(1).frame_filter = nullptr;
    for (const auto& disk : cluster.get_disks()) {
      disk->close_clients(cluster.get_host(0).config.socket_directory);
      ASSERT_TRUE(cluster.attach_disk(*disk, 1));
    }
    ASSERT_EQ(count_unreadable_disks(), 0);
    SimDevice& device = cluster.get_server(1).device;
    const auto sectors = list_stored_sectors(device);
    for (size_t index = 0; index < sectors.size(); index += kMaxFragmentBytes / kSectorBytes) {
      corrupt_sector(device, sectors[index]);
    }
    cluster.get_server(0).start();
    cluster.get_server(2).frame_filter = nullptr;
    cluster.get_network().reset_connections({});
    cluster.run_for(60s);
  }

  SimCluster cluster{create_options()};
};

TEST_F(HistoryReserve, OneDamagedCopyCostsNoSector) {
  create_disks(48);
  start_overwrites();
  damage_acknowledged_versions();
  EXPECT_EQ(count_unreadable_disks(), 0);
  EXPECT_THAT(cluster.list_safety_violations(), IsEmpty());
}

TEST_F(HistoryReserve, WaitingWritesCompleteOnceThePartnerAnswers) {
  create_disks(48);
  start_overwrites();
  ASSERT_FALSE(cluster.get_server(0).get_role().get_store()->has_history_room(ExtentKind::kData));
  cluster.get_server(1).frame_filter = nullptr;
  cluster.get_network().reset_connections({});
  cluster.run_for(10s);
  for (const auto& disk : cluster.get_disks()) {
    EXPECT_THAT(disk->get_record().requests,
                testing::Each(testing::Field(&check::Request::outcome, check::Outcome::kSuccess)));
  }
  EXPECT_EQ(count_unreadable_disks(), 0);
  EXPECT_THAT(cluster.list_safety_violations(), IsEmpty());
}

TEST_F(HistoryReserve, DeepQueueBesideACrashedHostIsAsFastAsOneWrite) {
  create_disks(48);
  start_overwrites();
  cluster.get_host(0).crash();
  cluster.get_server(1).frame_filter = nullptr;
  cluster.get_network().reset_connections({});
  SimDisk& disk = cluster.add_disk({.host = 1, .size_bytes = kMiB});
  ASSERT_TRUE(disk.write_range({0, kMiB}));
  const auto count_writes = [&](uint32_t queue_depth) {
    const size_t earlier_count = disk.get_record().requests.size();
    disk.start_workload({.queue_depth = queue_depth, .write_share = 1, .is_sequential = true});
    cluster.run_for(5s);
    disk.stop_workloads();
    return std::ranges::count(disk.get_record().requests | std::views::drop(earlier_count),
                              check::Outcome::kSuccess, &check::Request::outcome);
  };
  const auto single_count = count_writes(1);
  // A write that waited for the first retry, 2 ms, would allow 2,500.
  EXPECT_GT(single_count, 2500);
  const auto deep_count = count_writes(64);
  EXPECT_FALSE(cluster.get_server(0).get_role().get_store()->has_history_room(ExtentKind::kData));
  EXPECT_GT(deep_count, single_count / 10);
  expect_unless_open_bug("REPAIR-26", deep_count, testing::Gt(single_count / 2));
}

TEST_F(HistoryReserve, HasRoomForTheOldestWriteOfEveryDisk) {
  create_disks(kFragmentCount);
  start_overwrites();
  damage_acknowledged_versions();
  expect_unless_open_bug("REPAIR-25", count_unreadable_disks(), testing::Eq(0));
}

}  // namespace
}  // namespace flowdisk::sim
