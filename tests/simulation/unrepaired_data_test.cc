// No copy is given up while a repair needs it, and status names what cannot be repaired.
#include <gmock/gmock.h>

#include "sim/cluster/stored_data.h"
#include "simulation/open_bug.h"
#include "simulation/single_group_cluster.h"

namespace flowdisk::sim {
namespace {

using testing::HasSubstr;
using testing::Not;

constexpr ByteRange kBlock = SingleGroupCluster::kBlock;

std::string get_problems(SimCluster& cluster) {
  return cluster.call_api("GET", "/v1/status").body["problems"].dump();
}

const BlockStore& get_store(SimCluster& cluster, ServerId server) {
  return *cluster.get_server(server).get_role().get_store();
}

void corrupt_range(SimCluster& cluster, ServerId server, ByteRange range) {
  SimDevice& device = cluster.get_server(server).device;
  for (const StoredSector& sector : list_stored_sectors(device)) {
    if (range.overlaps({sector.disk_offset, 1})) {
      corrupt_sector(device, sector);
    }
  }
}

void delay_fetches(SimCluster& cluster, ServerId server, Duration delay) {
  SingleGroupCluster::delay_messages(
      cluster.get_server(server),
      [](const Message& message) { return message.peer.sync_request().has_fetch(); }, delay);
}

void start_servers(SimCluster& cluster, std::initializer_list<ServerId> servers) {
  for (const ServerId server : servers) {
    cluster.get_server(server).start();
  }
}

TEST(DelayedRepair, KeepsTheOnlyIntactCopy) {
  SingleGroupCluster cluster;
  cluster.leave_intact_copy_on_down_substitute();
  delay_fetches(cluster, 2, 60s);
  cluster.get_server(2).start();
  cluster.run_for(100s);
  EXPECT_TRUE(cluster.read_block());
  EXPECT_EQ(get_store(cluster, 2).get_group_bytes(0), 0);
}

TEST(DelayedRepair, RefusesTheRemovalOfTheServerWithTheOnlyIntactCopy) {
  SingleGroupCluster cluster;
  cluster.leave_intact_copy_on_down_substitute();
  cluster.run_for(5s);
  const auto reply = cluster.call_api("DELETE", "/v1/servers/server-2");
  EXPECT_THAT(reply.body.dump(), HasSubstr("may hold the only intact copy"));
  cluster.get_server(2).start();
  cluster.run_for(10s);
  EXPECT_EQ(cluster.call_api("DELETE", "/v1/servers/server-2").status / 100, 2);
  EXPECT_TRUE(cluster.read_block());
}

TEST(DelayedRepair, ANewLeaderGivesUpNoServerBeforeEveryOtherHasReported) {
  SingleGroupCluster cluster;
  cluster.leave_intact_copy_on_down_substitute();
  ASSERT_EQ(cluster.call_api("POST", "/v1/servers/server-2/drain").status, 200);
  for (const char* name : {"server-0", "server-3"}) {
    cluster.get_network().block_both_ways({name, "manager-0"});
  }
  cluster.get_manager(0).restart();
  EXPECT_THAT(cluster.call_api("DELETE", "/v1/servers/server-2").body.dump(),
              HasSubstr("server 'server-0' has not reported"));
  EXPECT_THAT(cluster.call_api("POST", "/v1/servers/server-2/abandon").body.dump(),
              HasSubstr("server 'server-0' has not reported"));
  cluster.get_network().heal_all();
  cluster.get_server(2).start();
  cluster.run_for(20s);
  EXPECT_EQ(cluster.call_api("DELETE", "/v1/servers/server-2").status / 100, 2);
  EXPECT_TRUE(cluster.read_block());
}

TEST(DelayedRepair, FailsNoRead) {
  SingleGroupCluster cluster;
  cluster.leave_intact_copy_on_down_substitute();
  cluster.get_server(1).device.wipe();
  delay_fetches(cluster, 2, 8s);
  start_servers(cluster, {1, 2});
  EXPECT_TRUE(cluster.disk.read_range(kBlock, 30s));
}

TEST(LostSectors, AreReportedUntilTheyAreWrittenAgain) {
  SimCluster cluster({.layout = {.group_count = 1}});
  SimDisk& disk = cluster.add_disk({.name = "payments"});
  constexpr ByteRange kLostRange{kMiB, kUnitBytes};
  ASSERT_TRUE(disk.write_range(kLostRange));
  cluster.run_for(2s);
  corrupt_range(cluster, 0, kLostRange);
  corrupt_range(cluster, 1, kLostRange);
  EXPECT_FALSE(disk.read_range(kLostRange));
  cluster.run_for(3s);
  EXPECT_THAT(
      get_problems(cluster),
      HasSubstr("8192 bytes of disk 'payments' are unreadable, the first at offset 1048576"));
  EXPECT_THAT(cluster.call_api("GET", "/v1/events?type=data_unreadable").body.dump(),
              HasSubstr("payments"));
  ASSERT_TRUE(disk.write_range(kLostRange));
  cluster.run_for(8s);
  EXPECT_THAT(get_problems(cluster), Not(HasSubstr("unreadable")));
}

TEST(LostSectors, DoNotStopOtherRepairsHoweverManyTheyAre) {
  constexpr uint64_t kLostCount = 4500;
  SimCluster cluster({.server_count = 3, .layout = {.group_count = 1}});
  SimDisk& disk = cluster.add_disk();
  for (uint64_t index = 0; index < kLostCount; ++index) {
    ASSERT_TRUE(disk.write_range({kMiB + 2 * index * kSectorBytes, kSectorBytes}));
  }
  ASSERT_TRUE(disk.write_range(kBlock));
  cluster.run_for(2s);
  corrupt_range(cluster, 0, {kMiB, disk.get_size()});
  corrupt_range(cluster, 1, {kMiB, disk.get_size()});
  read_every_copy(cluster, disk);
  cluster.run_for(15s);
  corrupt_range(cluster, 0, kBlock);
  read_every_copy(cluster, disk);
  cluster.run_for(10s);
  corrupt_range(cluster, 1, kBlock);
  EXPECT_TRUE(disk.read_range(kBlock));
}

TEST(WaitingWrite, LeavesNoLaterWriteInDoubtAndKeepsItsRetainedVersion) {
  constexpr ByteRange kOverwrittenRange{kUnitBytes, 7 * kUnitBytes};
  SimCluster cluster({.layout = {.group_count = 1}, .device_bytes = 16 * kMiB});
  SimDisk& disk = cluster.add_disk({.size_bytes = kMiB});
  ASSERT_TRUE(disk.write_range(kBlock));
  cluster.get_server(1).frame_filter = [](const Identity&, const Frame& frame) {
    pb::ClientMessage message;
    const bool is_dropped =
        frame.type == MessageType::kIoRequest
            ? frame.decode<IoRequest>()->offset == kBlock.offset
            : frame.type == MessageType::kClient && frame.parse(message) && message.has_audit();
    return is_dropped ? kDropFrame : kDeliverFrame;
  };
  disk.get_client().submit_request(check::RequestType::kWrite, kBlock);
  for (int count = 0; count < 400; ++count) {
    ASSERT_TRUE(disk.write_range(kOverwrittenRange));
  }
  cluster.run_for(2s);
  const auto expect_only_waiting_write = [&] {
    const BlockStore& store = get_store(cluster, 0);
    EXPECT_THAT(store.list_in_doubt(disk.get_id(), {.attach_epoch = UINT32_MAX}),
                testing::ElementsAre(testing::Field(&GroupRange::range, kBlock)));
    EXPECT_THAT(store.list_retained(0, disk.get_id(), {0, kMiB}),
                testing::ElementsAre(testing::Field(&Extent::range, kBlock)));
  };
  expect_only_waiting_write();
  cluster.get_host(0).crash();
  // The saved map makes the last confirmation durable.
  cluster.get_server(3).crash();
  cluster.run_for(2s);
  cluster.get_server(1).crash();
  cluster.get_server(0).crash();
  cluster.get_server(0).start();
  cluster.run_for(2s);
  expect_only_waiting_write();
}

TEST(Scrub, RenewsADamagedLogBeforeARestartNeedsIt) {
  ClusterOptions options{.server_count = 2, .layout = {.group_count = 1}};
  options.server.scrub_period = 20s;
  SimCluster cluster(options);
  SimDisk& disk = cluster.add_disk();
  ASSERT_TRUE(disk.write_range(kBlock));
  cluster.run_for(2s);
  for (ServerNode* server : cluster.get_servers()) {
    set_commit_unreadable(server->device, find_first_commit(server->device));
  }
  cluster.run_for(options.server.scrub_period);
  for (ServerNode* server : cluster.get_servers()) {
    server->restart();
  }
  EXPECT_TRUE(disk.read_range(kBlock, 10s));
}

TEST(Scrub, KeepsItsPeriodUnderLoad) {
  constexpr ByteRange kColdRange{32 * kMiB, 32 * kMiB};
  ClusterOptions options{.server_count = 3, .layout = {.group_count = 1}};
  options.server.scrub_period = 60s;
  SimCluster cluster(options);
  ASSERT_TRUE(cluster.add_disk({.size_bytes = kColdRange.end()}).write_range(kColdRange));
  cluster.add_disk({.size_bytes = kMiB}).start_workload({.queue_depth = 64});
  cluster.run_for(5s);
  corrupt_range(cluster, 0, {kColdRange.offset, kSectorBytes});
  corrupt_range(cluster, 0, {kColdRange.end() - kSectorBytes, kSectorBytes});
  cluster.run_for(options.server.scrub_period);
  EXPECT_EQ(cluster.call_api("GET", "/v1/servers/server-0").body["corrupt_extents"], 2);
}

/// Corrupts 4 of 512 fragments, and returns how many of them a scrub of 8 s finds within 10 s.
int count_scrubbed_corruptions(Duration read_latency) {
  constexpr uint64_t kDiskBytes = 32 * kMiB;
  ClusterOptions options{.server_count = 3, .layout = {.group_count = 1}};
  options.server.device_model = DeviceModelConfig{.read_latency = read_latency};
  options.server.scrub_period = 8s;
  SimCluster cluster(options);
  EXPECT_TRUE(cluster.add_disk({.size_bytes = kDiskBytes}).write_range({0, kDiskBytes}));
  cluster.run_for(5s);
  for (uint64_t offset = 0; offset < kDiskBytes; offset += kDiskBytes / 4) {
    corrupt_range(cluster, 0, {offset, kSectorBytes});
  }
  cluster.run_for(options.server.scrub_period + 2s);
  return cluster.call_api("GET", "/v1/servers/server-0").body["corrupt_extents"];
}

// One read at a time would take 20 s.
TEST(Scrub, KeepsItsPeriodWithMoreReadsThanTheirLatencyAllowsInTurn) {
  EXPECT_EQ(count_scrubbed_corruptions(40ms), 4);
}

// As on an overloaded machine, where each read waits for a core. Eight at a time take 19 s.
TEST(Scrub, KeepsItsPeriodWithMoreReadsThanItKeepsInFlight) {
  const int found_count = count_scrubbed_corruptions(300ms);
  EXPECT_GT(found_count, 0);
  expect_unless_open_bug("REPAIR-21", found_count, testing::Eq(4));
}

}  // namespace
}  // namespace flowdisk::sim
