// A group serves I/O when its last complete member fails during a rebuild or a catch-up.
#include "placement/merge.h"

#include <gmock/gmock.h>

#include "protocol/metadata_keys.h"
#include "sim/cluster/stored_data.h"
#include "simulation/single_group_cluster.h"
#include "simulation/status_client.h"
#include "simulation/storm_cluster.h"

namespace flowdisk::sim {
namespace {

using check::RequestType;
using testing::ElementsAre;
using testing::IsEmpty;

constexpr ByteRange kSecondBlock{kUnitBytes, kUnitBytes};
constexpr ByteRange kThirdBlock{2 * kUnitBytes, kUnitBytes};
constexpr ByteRange kWholeDisk{0, 64 * kKiB};

Duration drop_synchronization_scan(const Identity& /*peer*/, const Frame& frame) {
  return is_synchronization_scan(frame) ? kDropFrame : kDeliverFrame;
}

void block_synchronizations(SimCluster& cluster) {
  for (ServerNode* server : cluster.get_servers()) {
    server->frame_filter = drop_synchronization_scan;
  }
}

/// A write reaches only `server`, which crashes with its host. The next owner reads past it.
void hide_write(SingleGroupCluster& cluster, ServerId server) {
  cluster.block_backfill(2);
  cluster.leave_write_in_doubt(server);
  cluster.crash_and_evict(server);
  block_synchronizations(cluster);
  cluster.move_disk();
  ASSERT_TRUE(cluster.read_block());
}

/// No synchronization ends before `heal_and_list_violations`.
class Merge : public testing::Test {
 protected:
  Merge() { block_synchronizations(cluster); }

  void TearDown() override { EXPECT_THAT(cluster.heal_and_list_violations(), IsEmpty()); }

  const pb::Group& get_group() const { return cluster.get_map().groups(0); }

  void restart_server(ServerId server) {
    cluster.get_server(server).start();
    cluster.wait_until_up(server);
    cluster.run_for(500ms);
  }

  /// Server 1 misses a write, which its substitute 2 gets.
  void miss_write() {
    cluster.crash_and_evict(1);
    ASSERT_TRUE(disk.write_range({kUnitBytes / 2, kUnitBytes}));
  }

  void hide_write(ServerId server) { sim::hide_write(cluster, server); }

  void expect_service() {
    EXPECT_TRUE(disk.read_range(kWholeDisk, 5s));
    EXPECT_TRUE(disk.write_range(kThirdBlock, 5s));
    EXPECT_TRUE(disk.read_range(kWholeDisk, 5s));
    EXPECT_EQ(count_live_copies(cluster.get_map(), get_group()), 0);
    EXPECT_EQ(summarize_groups(cluster.get_map()).unavailable_count, 0);
  }

  SingleGroupCluster cluster;
  SimDisk& disk = cluster.disk;
};

TEST_F(Merge, AnEvictedServerReturnsWhenItsPartnerFails) {
  miss_write();
  cluster.get_server(1).start();
  cluster.get_server(0).crash();
  expect_service();
  EXPECT_THAT(get_group().merge().servers(), ElementsAre(1, 2));
}

TEST_F(Merge, ReplacesALastCopyWhoseReadHangs) {
  miss_write();
  restart_server(1);
  SimDevice& device = cluster.get_server(0).device;
  const uint64_t offset = list_stored_sectors(device).back().device_offset;
  device.get_options().media_error_delay = 20s;
  device.set_unreadable(offset);
  expect_service();
  device.set_unreadable(offset, false);
}

TEST_F(Merge, ReplacesALastCopyThatDropsRequests) {
  miss_write();
  restart_server(1);
  cluster.get_server(0).frame_filter = [](const Identity& peer, const Frame& frame) {
    return is_synchronization_scan(frame) ? kDropFrame : drop_io_request(peer, frame);
  };
  EXPECT_TRUE(disk.read_range(kWholeDisk, 10s));
  expect_service();
}

TEST_F(Merge, ALastCopyThatHasDroppedRequestsReturnsIfNoMergeStarts) {
  miss_write();
  restart_server(1);
  cluster.delay_messages(cluster.get_server(2),
                         [](const Message& message) { return message.peer.has_sync_request(); });
  cluster.get_server(0).frame_filter = [](const Identity& peer, const Frame& frame) {
    return is_synchronization_scan(frame) ? kDropFrame : drop_io_request(peer, frame);
  };
  disk.get_client().submit_request(RequestType::kRead, kWholeDisk);
  cluster.wait_until_up(0, false);
  cluster.get_server(0).frame_filter = drop_synchronization_scan;
  EXPECT_TRUE(disk.read_range(kWholeDisk, 5s));
  cluster.run_for(10s);
  EXPECT_EQ(cluster.get_map().servers(0).eviction_count(), 1);
}

TEST_F(Merge, ALastCopyWhoseReadHangsReturnsWhenAServerOfTheMergeFails) {
  miss_write();
  restart_server(1);
  SimDevice& device = cluster.get_server(0).device;
  const uint64_t offset = list_stored_sectors(device).back().device_offset;
  device.get_options().media_error_delay = 20s;
  device.set_unreadable(offset);
  cluster.delay_messages(cluster.get_server(2),
                         [](const Message& message) { return message.peer.has_sync_request(); });
  disk.get_client().set_queue_depth(4);
  disk.get_client().submit_request(RequestType::kRead, {0, 2 * kUnitBytes});
  cluster.wait_until_up(0, false);
  cluster.get_server(1).crash();
  EXPECT_TRUE(disk.write_range(kThirdBlock, 10s));
  device.set_unreadable(offset, false);
}

TEST_F(Merge, AChainOfSubstitutesHoldsEveryWrite) {
  miss_write();
  cluster.crash_and_evict(2);
  ASSERT_TRUE(disk.write_range(kSecondBlock));
  restart_server(2);
  restart_server(1);
  cluster.get_server(0).crash();
  expect_service();
  EXPECT_THAT(get_group().merge().servers(), ElementsAre(1, 2, 3));
}

TEST_F(Merge, TheReturnedPartnerTakesOverWhenAServerOfTheMergeFails) {
  miss_write();
  restart_server(1);
  cluster.crash_and_evict(0);
  ASSERT_TRUE(disk.write_range(kSecondBlock));
  restart_server(0);
  cluster.get_server(1).crash();
  expect_service();
  EXPECT_THAT(get_group().merge().servers(), ElementsAre(0, 2));
}

TEST_F(Merge, TheReturnOfThePartnerUndoesAMergeWhoseBaseHasFailed) {
  miss_write();
  restart_server(1);
  cluster.get_server(1).set_paused(true);
  cluster.crash_and_evict(0);
  cluster.get_server(1).crash();
  restart_server(0);
  EXPECT_TRUE(disk.read_range(kWholeDisk, 5s));
}

TEST_F(Merge, RestartedMembersServeBeforeTheyAreVerified) {
  const DeviceImage image = cluster.get_server(0).device.get_durable_image();
  ASSERT_TRUE(disk.write_range(kSecondBlock));
  cluster.crash_all_servers();
  cluster.get_server(0).device.restore_image(image);
  std::ranges::for_each(cluster.get_servers(), &Node::start);
  cluster.run_for(2s);
  for (int count = 0; count < 10; ++count) {
    expect_service();
  }
}

TEST_F(Merge, TrimsAndBlockStatusSeeBothServers) {
  ASSERT_TRUE(disk.write_range({32 * kKiB, 32 * kKiB}));
  miss_write();
  ASSERT_TRUE(disk.get_client().execute_request(RequestType::kTrim, {32 * kKiB, kUnitBytes}));
  restart_server(1);
  cluster.crash_and_evict(0);
  ASSERT_TRUE(disk.get_client().execute_request(RequestType::kTrim, {56 * kKiB, kUnitBytes}));
  // A new owner has no cached ranges.
  cluster.move_disk();
  EXPECT_THAT(StatusClient(cluster, disk).list_allocated_ranges(kWholeDisk),
              ElementsAre(ByteRange{0, 12 * kKiB}, ByteRange{40 * kKiB, 16 * kKiB}));
  expect_service();
}

TEST_F(Merge, AHostThatCrashesWithThePartnerLeavesNoDispute) {
  miss_write();
  SingleGroupCluster::delay_messages(cluster.get_server(0), &Message::is_write);
  cluster.start_write();
  cluster.crash_owner();
  cluster.get_server(0).crash();
  cluster.move_disk();
  cluster.run_for(500ms);
  restart_server(1);
  expect_service();
}

TEST_F(Merge, AnOwnerThatHasReadNothingEndsItsDisputes) {
  cluster.block_backfill(2);
  cluster.leave_write_in_doubt(1);
  cluster.crash_and_evict(1);
  block_synchronizations(cluster);
  cluster.get_server(0).crash();
  cluster.move_disk();
  restart_server(1);
  ASSERT_TRUE(has_arbiters(get_group()));
  expect_service();
  EXPECT_TRUE(cluster.wait_until([&] { return !has_arbiters(get_group()); }, 2s));
}

TEST_F(Merge, AWriteThatWasAcknowledgedBeforeItsServerLeftIsNotDisputed) {
  ASSERT_TRUE(cluster.write_block());
  cluster.crash_and_evict(1);
  cluster.run_for(2s);
  cluster.move_disk();
  ASSERT_TRUE(cluster.read_block());
  cluster.crash_and_evict(0);
  restart_server(1);
  expect_service();
}

TEST_F(Merge, AReturnedServerFirstReplacesItsHiddenWrites) {
  hide_write(1);
  restart_server(1);
  cluster.get_server(0).crash();
  expect_service();
}

TEST_F(Merge, ADisputeHoldsUpOnlyItsOwnSectorsUntilTheArbiterReturns) {
  hide_write(1);
  cluster.crash_and_evict(0);
  restart_server(1);
  // The dispute survives a restart of the base and another change of the owner.
  cluster.get_server(1).restart(CrashKind::kPowerLoss);
  cluster.get_network().heal_all();
  cluster.get_host(0).start();
  ASSERT_TRUE(cluster.attach_disk(disk, 0));
  disk.get_client().set_queue_depth(4);
  EXPECT_FALSE(disk.read_range({0, kSectorBytes}, 15s));
  EXPECT_THAT(cluster.call_api("GET", "/v1/status").body["problems"].dump(),
              testing::HasSubstr("groups with disputed sectors"));
  EXPECT_TRUE(disk.write_range(kThirdBlock));
  EXPECT_TRUE(disk.read_range({kUnitBytes, 56 * kKiB}));
  EXPECT_TRUE(disk.write_range({kSectorBytes, kSectorBytes}));
  EXPECT_TRUE(disk.read_range({kSectorBytes, kSectorBytes}));

  restart_server(0);
  EXPECT_TRUE(disk.get_client().is_idle());
  expect_service();
}

TEST_F(Merge, TheArbiterTakesOverWhenTheBaseFailsWithTheDisputedWrite) {
  hide_write(1);
  cluster.crash_and_evict(0);
  restart_server(1);
  ASSERT_TRUE(has_arbiters(get_group()));
  ASSERT_TRUE(disk.write_range(kSecondBlock));
  EXPECT_THAT(cluster.call_api("GET", "/v1/status").body["problems"],
              testing::Contains("servers that are down and that I/O waits for: server-0"));
  cluster.crash_and_evict(1);
  restart_server(0);
  expect_service();
}

TEST_F(Merge, AServerIsTheBaseOfTwoMergesInARow) {
  cluster.crash_and_evict(3);
  miss_write();
  restart_server(1);
  cluster.crash_and_evict(0);
  restart_server(0);
  cluster.crash_and_evict(1);
  ASSERT_TRUE(disk.write_range(kSecondBlock));
  ASSERT_THAT(get_group().merge().servers(), ElementsAre(0, 2));
  restart_server(1);
  cluster.crash_and_evict(2);
  expect_service();
  EXPECT_TRUE(is_merge_base(get_group(), 0));
}

/// The merge of servers 1 and 2 disputes a write that only the substitute 2 has received.
class MergeWithDisputeOnSubstitute : public Merge {
 protected:
  MergeWithDisputeOnSubstitute() {
    miss_write();
    // The base is a member before the next session, so it would take a copy of the write for
    // listed.
    restart_server(1);
    for (const ServerId server : {0, 1}) {
      SingleGroupCluster::delay_messages(cluster.get_server(server), [](const Message& message) {
        return message.is_write || message.peer.sync_reply().has_end();
      });
    }
    cluster.start_write();
    cluster.crash_owner();
    cluster.crash_and_evict(2);
    block_synchronizations(cluster);
    cluster.move_disk();
    EXPECT_TRUE(cluster.read_block());
    cluster.crash_and_evict(0);
    restart_server(2);
    EXPECT_TRUE(has_arbiters(get_group()));
  }
};

TEST_F(MergeWithDisputeOnSubstitute, TheWriteStaysHiddenWhenTheBaseFails) {
  cluster.crash_and_evict(3);
  cluster.crash_and_evict(1);
  restart_server(0);
  const Epoch epoch = cluster.get_map().epoch();
  cluster.read_block();
  EXPECT_LE(cluster.get_map().epoch(), epoch + 1);
}

TEST_F(MergeWithDisputeOnSubstitute, TheWriteStaysHiddenAfterTheBaseHasCopiedIt) {
  for (ServerNode* server : cluster.get_servers()) {
    server->frame_filter = nullptr;
  }
  cluster.get_network().reset_connections({});
  cluster.run_for(10s);
  cluster.crash_and_evict(3);
  cluster.crash_and_evict(2);
  restart_server(0);
  cluster.read_block();
}

TEST_F(Merge, AnArbiterCannotRejoinWithAnEmptyDevice) {
  hide_write(1);
  cluster.crash_and_evict(0);
  restart_server(1);
  SimDevice& device = cluster.get_server(0).device;
  const DeviceImage image = device.get_durable_image();
  device.wipe();
  cluster.get_server(0).start();
  cluster.run_for(10s);
  EXPECT_FALSE(cluster.get_map().servers(0).is_up());
  cluster.get_server(0).crash();
  device.restore_image(image);
}

TEST_F(Merge, AnArbiterReturnsAlthoughThePageAfterItsLastCommitIsUnreadable) {
  hide_write(1);
  cluster.run_for(1s);
  cluster.crash_and_evict(0);
  restart_server(1);
  ASSERT_TRUE(is_arbiter(get_group(), 0));
  ServerNode& arbiter = cluster.get_server(0);
  arbiter.device.set_unreadable(list_log_tail(arbiter.device).front().offset);
  arbiter.start();
  EXPECT_TRUE(disk.read_range(SingleGroupCluster::kBlock, 20s));
}

TEST(StalledRead, IsOvertakenByWritesAndAnsweredAfterThem) {
  SingleGroupCluster cluster(2 * kMaxFragmentBytes);
  block_synchronizations(cluster);
  hide_write(cluster, 1);
  cluster.crash_and_evict(0);
  cluster.get_server(1).start();
  cluster.wait_until_up(1);
  cluster.run_for(500ms);
  DiskClient& client = cluster.disk.get_client();
  std::vector<RequestType> replies;
  const auto record_reply = [&](const check::Request& request) { replies.push_back(request.type); };
  client.submit_request(RequestType::kRead, {0, kMaxFragmentBytes}, record_reply);
  EXPECT_TRUE(cluster.disk.write_range(kThirdBlock, 2s));
  EXPECT_TRUE(cluster.disk.read_range(kThirdBlock, 2s));

  // The first fragment of the write ends the dispute, and the second one is late.
  cluster.get_server(2).frame_filter = [](const Identity& peer, const Frame& frame) -> Duration {
    return frame.payload.data.size() == kSectorBytes ? 500ms
                                                     : drop_synchronization_scan(peer, frame);
  };
  client.submit_request(RequestType::kWrite, {0, kMaxFragmentBytes + kSectorBytes}, record_reply);
  cluster.run_for(3s);
  EXPECT_THAT(replies, ElementsAre(RequestType::kWrite, RequestType::kRead));
  EXPECT_THAT(cluster.heal_and_list_violations(), IsEmpty());
}

/// The parameter is the length of each read.
class DisputedReads : public testing::TestWithParam<uint64_t> {};

TEST_P(DisputedReads, BlockNoOtherRequest) {
  constexpr ByteRange kDisputedRange{0, 512 * kKiB};
  SingleGroupCluster cluster(8 * kMiB);
  // Opens the window, so that the whole disputed write is sent at once.
  ASSERT_TRUE(cluster.disk.write_range({4 * kMiB, 4 * kMiB}));
  cluster.block_backfill(2);
  cluster.delay_messages(cluster.get_server(0),
                         [](const Message& message) { return message.is_write; });
  cluster.start_write(kDisputedRange);
  cluster.crash_owner();
  cluster.crash_and_evict(1);
  block_synchronizations(cluster);
  cluster.move_disk();
  ASSERT_TRUE(cluster.read_block());
  cluster.crash_and_evict(0);
  cluster.get_server(1).start();
  cluster.wait_until_up(1);
  // The window of an idle disk shrinks to its minimum.
  cluster.run_for(10s);
  DiskClient& client = cluster.disk.get_client();
  client.set_queue_depth(512);
  for (uint64_t offset = 0; offset < 2 * kMiB; offset += GetParam()) {
    client.submit_request(RequestType::kRead, {offset % kDisputedRange.length, GetParam()});
  }
  cluster.run_for(2s);
  EXPECT_TRUE(client.execute_request(RequestType::kRead, {4 * kMiB, kUnitBytes}, 1s));
  EXPECT_TRUE(client.execute_request(RequestType::kWrite, {4 * kMiB, 2 * kMiB}, 1s));
  EXPECT_FALSE(client.is_idle());
  EXPECT_TRUE(client.execute_request(RequestType::kWrite, kDisputedRange, 1s));
  cluster.run_for(2s);
  EXPECT_TRUE(client.is_idle());
  EXPECT_THAT(cluster.heal_and_list_violations(), IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(, DisputedReads, testing::Values(kUnitBytes, 256 * kKiB, 2 * kMiB));

TEST(SlowMerge, ALongMergeInAStormStallsNoDisk) {
  SimCluster cluster({.server_count = 3,
                      .layout = {.group_count = 6},
                      .device_bytes = kGiB,
                      .server = {.device_model = DeviceModelConfig{.units_per_second = 1000}}});
  SimDisk& reserved = cluster.add_disk({.size_bytes = 256 * kMiB, .reservation = 300});
  SimDisk& greedy = cluster.add_disk({.host = 1});
  ASSERT_TRUE(reserved.write_range({0, 32 * kMiB}));
  block_synchronizations(cluster);
  cluster.get_server(1).crash();
  ASSERT_TRUE(reserved.write_range({16 * kMiB, 240 * kMiB}));
  cluster.get_server(1).start();
  ASSERT_TRUE(cluster.wait_until([&] { return cluster.get_map().servers(1).is_up(); }));
  reserved.start_workload({.rate = 300});
  greedy.start_workload({.write_share = 1, .sizes = {{64 * kKiB}}});
  for (ServerNode* server : cluster.get_servers()) {
    server->frame_filter = nullptr;
  }
  cluster.get_server(0).crash();
  cluster.record_failover("server-0 crashes");
  const double crash_seconds = cluster.get_seconds();

  const auto has_merge = [&] {
    return std::ranges::any_of(cluster.get_map().groups(), find_merge);
  };
  ASSERT_TRUE(cluster.wait_until(has_merge, 2s));
  const double start_seconds = cluster.get_seconds();
  ASSERT_TRUE(cluster.wait_until([&] { return !has_merge(); }, 600s));
  EXPECT_GT(cluster.get_seconds() - start_seconds, 30);
  EXPECT_THAT(cluster.finish_and_list_violations(), IsEmpty());
  const Duration max_latency =
      reserved.measure_period({crash_seconds, cluster.get_seconds()}).max_latency;
  EXPECT_LT(max_latency, 1s);
  RecordProperty("reserved_max_latency_seconds", fmt::format("{:.3f}", to_seconds(max_latency)));
  RecordProperty("merge_seconds", fmt::format("{:.1f}", cluster.get_seconds() - start_seconds));
  RecordProperty("stall_seconds", fmt::format("{:.3f}", cluster.get_longest_stall()));
  expect_intact_copies(cluster);
}

}  // namespace
}  // namespace flowdisk::sim
