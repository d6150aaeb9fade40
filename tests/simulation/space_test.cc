// Full and nearly full pools.
#include <gmock/gmock.h>

#include <ranges>

#include "placement/merge.h"
#include "placement/striping.h"
#include "simulation/open_bug.h"
#include "simulation/single_group_cluster.h"
#include "simulation/storm_cluster.h"

namespace flowdisk::sim {
namespace {

uint64_t get_pool_capacity_bytes(SimCluster& cluster) {
  return cluster.get_server(0).get_role().get_store()->get_space_usage().capacity_bytes *
         cluster.get_servers().size() / 2;
}

/// Lets new data fill the stores to their capacity.
ClusterOptions omit_rebuild_reserve(ClusterOptions options) {
  options.server.has_rebuild_reserve = false;
  return options;
}

class SlowSpace : public testing::TestWithParam<uint64_t> {};

// 8,000 device units/s, of which the writes of four disks reserve 85%.
TEST_P(SlowSpace, ReservationsHoldWhileAPool80PercentFullIsOverwritten) {
  constexpr uint64_t kReservation = 850;
  SimCluster cluster(omit_rebuild_reserve({.device_bytes = 128 * kMiB}));
  const uint64_t size_bytes = get_pool_capacity_bytes(cluster) * 8 / 10 / 5 / kMiB * kMiB;
  for (int index = 0; index < 5; ++index) {
    SimDisk& disk = cluster.add_disk(
        {.host = index % 2, .size_bytes = size_bytes, .reservation = index < 4 ? kReservation : 0});
    ASSERT_TRUE(disk.write_range({0, size_bytes}));
  }
  for (int index = 0; index < 4; ++index) {
    cluster.get_disks()[index]->start_workload({.rate = kReservation, .write_share = 1});
  }
  cluster.get_disks()[4]->start_workload({.queue_depth = 64,
                                          .write_share = 1,
                                          .sizes = {{4 * kKiB}, {64 * kKiB}},
                                          .alignment = GetParam()});
  const check::Period period = cluster.run_period(30s);
  EXPECT_GT(cluster.get_server(0).device.get_counters().written_bytes,
            3 * cluster.get_options().device_bytes);
  fmt::print("utilization {:.3f}\n", cluster.measure_utilization(period));
  EXPECT_THAT(cluster.finish_and_list_violations(), testing::IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(StormAlignment, SlowSpace, testing::Values(kSectorBytes, 4 * kKiB));

/// The last 20% of the small device take about 5 s to fill. On a real one they take minutes.
constexpr DeviceModelConfig kSlowDevice{.units_per_second = 200};
constexpr uint64_t kSmallDeviceBytes = 64 * kMiB;

/// Gives a server a blank device, and waits until the pool has settled.
void replace_device(SimCluster& cluster, uint64_t device_bytes, size_t server_index = 0) {
  ServerNode& server = cluster.get_server(server_index);
  server.crash();
  server.device.wipe();
  server.device.set_size(device_bytes);
  server.start();
  cluster.run_for(10s);
  EXPECT_TRUE(cluster.wait_until_replicated());
}

TEST(Space, ASmallServerMovesGroupsAwayBeforeItIsFull) {
  SimCluster cluster({.server = {.device_model = kSlowDevice}});
  const uint32_t even_group_count = count_memberships(cluster.get_map(), 0);
  replace_device(cluster, kSmallDeviceBytes);
  SimDisk& disk = cluster.add_disk({.size_bytes = 128 * kMiB});
  EXPECT_TRUE(disk.write_range({0, disk.get_size()}));

  cluster.get_server(1).crash();
  expect_intact_copies(cluster);
  EXPECT_TRUE(disk.write_range({0, 8 * kMiB}));
  cluster.get_server(1).start();
  cluster.run_for(10s);

  replace_device(cluster, cluster.get_options().device_bytes);
  EXPECT_EQ(count_memberships(cluster.get_map(), 0), even_group_count);
  EXPECT_THAT(cluster.finish_and_list_violations(), testing::IsEmpty());
}

TEST(Space, AServerReturnsWithADeviceThatIsTooSmallForItsGroups) {
  SimCluster cluster({.server = {.device_model = kSlowDevice}});
  SimDisk& disk = cluster.add_disk({.size_bytes = 128 * kMiB});
  ASSERT_TRUE(disk.write_range({0, disk.get_size()}));
  disk.start_workload({.rate = 200, .write_share = 1});
  replace_device(cluster, kSmallDeviceBytes);
  EXPECT_THAT(cluster.finish_and_list_violations(), testing::IsEmpty());
  expect_intact_copies(cluster);
}

TEST(Space, WritesInFlightFitIntoTheReserve) {
  SimCluster cluster(omit_rebuild_reserve({.device_bytes = 32 * kMiB}));
  for (int index = 0; index < 8; ++index) {
    cluster.add_disk({.host = index % 2, .size_bytes = kGiB});
  }
  for (const auto& disk : cluster.get_disks()) {
    disk->start_workload({.rate = 4, .batch_size = 4, .write_share = 1, .sizes = {{kMiB}}});
  }
  cluster.run_for(4s);
  EXPECT_TRUE(cluster.stop_workloads(10s));
  const nlohmann::json status = cluster.call_api("GET", "/v1/status").body;
  EXPECT_GT(status["used_bytes"].get<double>(), 0.9 * status["capacity_bytes"].get<double>());
}

/// Writes from offset 0 until the pool refuses. Returns the range that was written.
ByteRange fill_disk(SimDisk& disk) {
  constexpr uint64_t kStepBytes = 256 * kKiB;
  ByteRange range;
  while (disk.write_range({range.end(), kStepBytes})) {
    range.length += kStepBytes;
  }
  return range;
}

uint64_t count_errors(SimDisk& disk) {
  return std::ranges::count(disk.get_record().requests, check::Outcome::kError,
                            &check::Request::outcome);
}

nlohmann::json get_status(SimCluster& cluster) {
  cluster.run_for(1s);
  return cluster.call_api("GET", "/v1/status").body;
}

/// Overwrites `range` at depth 16 with unaligned requests, and expects no error.
void expect_overwrites_succeed(SimCluster& cluster, SimDisk& disk, ByteRange range) {
  const size_t first_index = disk.get_record().requests.size();
  disk.start_workload({.write_share = 1,
                       .sizes = {{1536}, {4 * kKiB}, {100 * kKiB}},
                       .range = range,
                       .alignment = kSectorBytes});
  cluster.run_for(4s);
  EXPECT_TRUE(cluster.stop_workloads(10s));
  const auto requests = disk.get_record().requests | std::views::drop(first_index);
  EXPECT_GT(std::ranges::count(requests, check::Outcome::kSuccess, &check::Request::outcome), 100);
  EXPECT_EQ(std::ranges::count(requests, check::Outcome::kError, &check::Request::outcome), 0);
}

/// The number of servers, and the servers on each machine.
class FullPool : public testing::TestWithParam<std::pair<uint32_t, uint32_t>> {};

TEST_P(FullPool, IsOverwrittenAndRebuiltAfterTheLossOfAMachine) {
  const auto [server_count, servers_per_machine] = GetParam();
  SimCluster cluster({.server_count = server_count,
                      .servers_per_machine = servers_per_machine,
                      .device_bytes = 32 * kMiB});
  SimDisk& disk = cluster.add_disk({.size_bytes = kGiB});
  const ByteRange range = fill_disk(disk);
  EXPECT_GT(range.length, 0.85 * get_pool_capacity_bytes(cluster) *
                              (server_count - servers_per_machine) / server_count);
  const nlohmann::json status = get_status(cluster);
  EXPECT_TRUE(status["has_rebuild_space"]);
  EXPECT_THAT(status["problems"].dump(), testing::HasSubstr("refuses new data"));

  for (uint32_t server = 0; server < servers_per_machine; ++server) {
    cluster.get_server(server).crash();
  }
  expect_overwrites_succeed(cluster, disk, range);
  expect_intact_copies(cluster);
}

INSTANTIATE_TEST_SUITE_P(, FullPool,
                         testing::Values(std::pair(3, 1), std::pair(4, 2), std::pair(6, 2)));

TEST(SlowSubstituteWithoutRoom, MovesItsCopiesToOtherServers) {
  SimCluster cluster(
      {.server_count = 6, .layout = {.group_count = 240}, .device_bytes = 32 * kMiB});
  for (const size_t server : {0, 2, 4}) {
    replace_device(cluster, 40 * kMiB, server);
  }
  SimDisk& disk = cluster.add_disk({.size_bytes = kGiB});
  fill_disk(disk);
  cluster.run_for(20s);
  const ByteRange range = fill_disk(disk);
  cluster.run_for(20s);
  ASSERT_TRUE(get_status(cluster)["has_rebuild_space"]);
  cluster.get_server(0).crash();
  cluster.run_for(5s);
  ASSERT_TRUE(cluster.wait_until_replicated());
  EXPECT_TRUE(disk.write_range(range));
  EXPECT_THAT(cluster.list_safety_violations(), testing::IsEmpty());
}

/// Each of two failure domains has a large and a small server. The first large one fails.
class SmallSubstitute : public testing::Test {
 protected:
  void fill_pool_and_rebuild(uint64_t byte_count) {
    for (const size_t server : {0, 1, 2, 3}) {
      const std::string target = fmt::format("/v1/servers/server-{}", server);
      const nlohmann::json body{{"addresses", cluster.call_api("GET", target).body["addresses"]},
                                {"failure_domain", server < 2 ? "a" : "b"}};
      ASSERT_EQ(cluster.call_api("PUT", target, body).status, 200);
    }
    for (const size_t server : {0, 2}) {
      replace_device(cluster, 128 * kMiB, server);
    }
    for (uint64_t offset = 0; offset < byte_count; offset += kMiB) {
      ASSERT_TRUE(disk.write_range({offset, kMiB}));
      cluster.run_for(500ms);
    }
    cluster.run_for(40s);
    cluster.get_server(0).crash();
    cluster.run_for(5s);
    ASSERT_TRUE(cluster.wait_until_replicated());
    cluster.run_for(40s);
  }

  double get_substitute_share() {
    return cluster.get_server(1).get_role().get_store()->get_space_usage().get_used_share();
  }

  SimCluster cluster{{.layout = {.group_count = 240}, .device_bytes = 32 * kMiB}};
  SimDisk& disk = cluster.add_disk({.size_bytes = kGiB});
};

TEST_F(SmallSubstitute, KeepsRoomForNewDataAndDeletedDisks) {
  fill_pool_and_rebuild(23 * kMiB);
  EXPECT_LT(get_substitute_share(), 0.9);
  EXPECT_TRUE(disk.write_range({23 * kMiB, kMiB}));
  EXPECT_THAT(cluster.list_safety_violations(), testing::IsEmpty());
}

TEST_F(SmallSubstitute, KeepsTheFailureDomainsApartWhileItsCopiesFit) {
  fill_pool_and_rebuild(18 * kMiB);
  EXPECT_GT(get_substitute_share(), 0.9);
  EXPECT_EQ(get_status(cluster)["colocated_groups"], 0);
}

TEST_F(SmallSubstitute, TakesAsMuchDataAfterTheRebuildAsBeforeIt) {
  fill_pool_and_rebuild(18 * kMiB);
  int failure_count = 0;
  for (uint64_t offset = 18 * kMiB; offset < 24 * kMiB; offset += kMiB) {
    failure_count += disk.write_range({offset, kMiB}) ? 0 : 1;
    cluster.run_for(10s);
  }
  EXPECT_THAT(cluster.list_safety_violations(), testing::IsEmpty());
  expect_unless_open_bug("SPACE-30", failure_count, testing::Eq(0));
}

TEST(Space, AGuestWhoseWritesWaitForSpaceIsReported) {
  SimCluster cluster({.server_count = 2, .device_bytes = 32 * kMiB});
  SimDisk& guest = cluster.add_disk({.name = "vm", .reservation = 100});
  guest.use_vhost_user();
  fill_disk(cluster.add_disk({.size_bytes = kGiB}));
  guest.start_workload({.write_share = 1, .sizes = {{kMiB}}});
  cluster.run_for(15s);
  const nlohmann::json diagnosis = cluster.call_api("GET", "/v1/disks/vm/diagnosis").body;
  EXPECT_EQ(diagnosis["bottleneck"], "pool_full");
  EXPECT_EQ(diagnosis["flow"]["status"], "unmet");
  EXPECT_GT(diagnosis["flow"]["wait_seconds"], 10);
}

TEST(Space, AFailoverDoesNotLowerTheFreeSpace) {
  SimCluster cluster({.server_count = 3, .device_bytes = 32 * kMiB});
  SimDisk& disk = cluster.add_disk({.size_bytes = kGiB});
  const uint64_t half_bytes = get_pool_capacity_bytes(cluster) / 2 / kMiB * kMiB;
  ASSERT_TRUE(disk.write_range({0, half_bytes}));
  cluster.get_server(0).crash();
  expect_intact_copies(cluster);
  EXPECT_TRUE(disk.write_range({half_bytes, 2 * kMiB}));
}

TEST(Space, WithoutTheReserveStatusWarnsAndOverwritesSucceed) {
  SimCluster cluster(omit_rebuild_reserve({.server_count = 3, .device_bytes = 32 * kMiB}));
  SimDisk& disk = cluster.add_disk({.size_bytes = kGiB});
  EXPECT_TRUE(get_status(cluster)["has_rebuild_space"]);
  ASSERT_TRUE(disk.write_range({0, get_pool_capacity_bytes(cluster) * 7 / 10 / kMiB * kMiB}));
  const nlohmann::json status = get_status(cluster);
  EXPECT_FALSE(status["has_rebuild_space"]);
  EXPECT_THAT(status["problems"].dump(), testing::HasSubstr("no room to rebuild"));
  expect_overwrites_succeed(cluster, disk, fill_disk(disk));
}

TEST(Space, WithoutTheReserveOutdatedCopiesLeaveRoomForNewData) {
  SimCluster cluster(omit_rebuild_reserve({.servers_per_machine = 3, .device_bytes = 32 * kMiB}));
  SimDisk& disk = cluster.add_disk({.size_bytes = kGiB});
  const ByteRange range = fill_disk(disk);
  ASSERT_TRUE(cluster.wait_until_replicated());
  cluster.get_server(3).crash();
  ASSERT_TRUE(disk.get_client().execute_request(check::RequestType::kTrim, {0, range.length / 2}));
  ASSERT_TRUE(cluster.wait_until_replicated());
  cluster.get_server(3).start();
  int failure_count = 0;
  for (uint64_t index = 0; index < 1000; ++index) {
    failure_count += disk.write_range({512 * kMiB + index * 64 * kKiB, 4 * kKiB}) ? 0 : 1;
    cluster.run_for(10ms);
  }
  EXPECT_THAT(cluster.list_safety_violations(), testing::IsEmpty());
  EXPECT_EQ(failure_count, 0);
}

TEST(Space, TwoServersReportThatTheyCannotRebuild) {
  SimCluster cluster({.server_count = 2});
  EXPECT_FALSE(get_status(cluster)["has_rebuild_space"]);
}

TEST(Space, OverwritesSucceedAfterNewDataHasUsedTheWholeReserve) {
  SimCluster cluster({.server_count = 2, .device_bytes = 32 * kMiB});
  SimDisk& disk = cluster.add_disk({.size_bytes = kGiB});
  constexpr ByteRange kRange{0, 4 * kMiB};
  ASSERT_TRUE(disk.write_range(kRange));
  // Host 1 does not learn that the servers are full before it has sent too much.
  cluster.get_host(1).frame_filter = [](const Identity&, const Frame& frame) {
    return frame.type == MessageType::kIoReply ? 200ms : kDeliverFrame;
  };
  for (int index = 0; index < 64; ++index) {
    cluster.add_disk({.host = 1, .size_bytes = kGiB, .reservation = 10'000});
  }
  for (const auto& flood : cluster.get_disks() | std::views::drop(1)) {
    flood->get_client().submit_request(check::RequestType::kWrite, {0, kMiB});
  }
  ASSERT_TRUE(cluster.wait_until([&] {
    return cluster.get_server(0).get_role().get_store()->get_space_usage().get_used_share() > 1.09;
  }));
  cluster.run_for(3s);
  EXPECT_TRUE(disk.write_range(kRange));
}

/// The parameter is the store format.
class SlowSmallOverwrites : public testing::TestWithParam<uint32_t> {};

INSTANTIATE_TEST_SUITE_P(Format, SlowSmallOverwrites,
                         testing::Values(store::kFirstFormat, store::kSecondFormat));

TEST_P(SlowSmallOverwrites, DoNotUseUpTheReserveOfAFullPool) {
  SimCluster cluster(select_store_format(
      GetParam(), omit_rebuild_reserve({.server_count = 2, .device_bytes = 32 * kMiB})));
  SimDisk& disk = cluster.add_disk({.size_bytes = kGiB});
  const ByteRange range = fill_disk(disk);
  disk.start_workload({.queue_depth = 64,
                       .write_share = 1,
                       .sizes = {{kSectorBytes}},
                       .range = range,
                       .alignment = kSectorBytes});
  const bool has_completed =
      cluster.wait_until(
          [&] { return disk.get_record().requests.size() > range.length / kSectorBytes; }, 120s) &&
      cluster.stop_workloads(1s);
  // The one error has ended `fill_disk`.
  EXPECT_EQ(count_errors(disk), 1);
  EXPECT_THAT(cluster.list_safety_violations(), testing::IsEmpty());
  if (GetParam() == store::kFirstFormat) {
    expect_unless_open_bug("SPACE-8", has_completed, testing::IsTrue());
  } else {
    EXPECT_TRUE(has_completed);
  }
}

/// The parameter keeps server-0 out for a minute or more, and then ends its fault.
class FullSubstitute : public testing::TestWithParam<void (*)(SimCluster&)> {};

void drop_requests_until_evicted(SimCluster& cluster) {
  cluster.get_server(0).frame_filter = drop_io_request;
  EXPECT_TRUE(cluster.wait_until([&] { return !cluster.get_map().servers(0).is_up(); }));
  cluster.get_server(0).frame_filter = nullptr;
}

void pause_until_evicted_six_times(SimCluster& cluster) {
  EXPECT_TRUE(cluster.wait_until(
      [&] {
        if (cluster.get_map().servers(0).is_up()) {
          pause_node(cluster, cluster.get_server(0), 2s);
        }
        return cluster.get_map().servers(0).eviction_count() >= 6;
      },
      120s));
}

INSTANTIATE_TEST_SUITE_P(, FullSubstitute,
                         testing::Values(drop_requests_until_evicted,
                                         pause_until_evicted_six_times));

TEST_P(FullSubstitute, EndsTheRejoinDelayOfTheHomeServer) {
  SimCluster cluster(omit_rebuild_reserve({.server_count = 3, .device_bytes = 32 * kMiB}));
  SimDisk& disk = cluster.add_disk({.size_bytes = kGiB});
  const ByteRange range = fill_disk(disk);
  disk.start_workload({.rate = 50, .write_share = 1, .range = range});
  GetParam()(cluster);
  const check::Period period = cluster.run_period(10s);
  EXPECT_TRUE(cluster.get_server(0).is_serving());
  EXPECT_TRUE(cluster.stop_workloads(1s));
  EXPECT_GT(disk.measure_period(period).request_count, 450);
  expect_intact_copies(cluster);
}

TEST(Space, ARestartedHostReadsTheRangeOfAWriteThatWaitedForAFullSubstitute) {
  SimCluster cluster(omit_rebuild_reserve({.server_count = 3, .device_bytes = 32 * kMiB}));
  SimDisk& disk = cluster.add_disk({.size_bytes = kGiB});
  const ByteRange filled_range = fill_disk(disk);
  cluster.get_server(0).crash();
  cluster.run_for(10s);
  ByteRange range{0, 64 * kKiB};
  while (disk.write_range(range)) {
    range.offset += range.length;
    ASSERT_LE(range.end(), filled_range.end());
  }
  disk.get_client().close();
  cluster.get_host(0).restart();
  cluster.run_for(5s);
  ASSERT_TRUE(cluster.attach_disk(disk, 0));
  EXPECT_TRUE(disk.read_range(range, 10s));
  EXPECT_THAT(cluster.list_safety_violations(), testing::IsEmpty());
}

/// The parameter is the disk's limit.
class WritesWithoutSpace : public testing::TestWithParam<uint64_t> {};

TEST_P(WritesWithoutSpace, BlockNoReadOrTrimOfOtherSectors) {
  SimCluster cluster(omit_rebuild_reserve({.server_count = 3, .device_bytes = 32 * kMiB}));
  SimDisk& disk = cluster.add_disk({.size_bytes = kGiB, .limit = GetParam()});
  const uint64_t end = fill_disk(disk).end();
  cluster.get_server(0).crash();
  cluster.run_for(10s);
  ByteRange range{0, 256 * kKiB};
  while (disk.write_range(range)) {
    range.offset += range.length;
  }
  for (int count = 0; count < 12; ++count) {
    range.offset += range.length;
    disk.get_client().submit_request(check::RequestType::kWrite, range);
  }
  ASSERT_LE(range.end(), end);
  cluster.run_for(10s);
  ASSERT_FALSE(disk.get_client().is_idle());
  EXPECT_TRUE(disk.read_range({0, kUnitBytes}, 1s));
  EXPECT_TRUE(disk.get_client().execute_request(check::RequestType::kRead, {0, kMiB}, 10s));
  EXPECT_TRUE(disk.get_client().execute_request(check::RequestType::kTrim,
                                                {range.end(), end - range.end()}, 10s));
  EXPECT_TRUE(cluster.stop_workloads(10s));
  EXPECT_THAT(cluster.list_safety_violations(), testing::IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(, WritesWithoutSpace, testing::Values(0, 200));

/// The parameter is the type of the requests that wait behind the first write.
class LimitedGuestWithoutSpace : public testing::TestWithParam<check::RequestType> {
 protected:
  /// Leaves 16 s of the limit waiting for a full substitute.
  void SetUp() override {
    end = fill_disk(disk).end();
    disk.use_vhost_user();
    disk.get_client().set_queue_depth(64);
    cluster.get_server(0).crash();
    cluster.run_for(10s);
    while (disk.write_range(range)) {
      range.offset += range.length;
    }
    for (int count = 0; count < 50; ++count) {
      range.offset += GetParam() == check::RequestType::kWrite ? range.length : 0;
      disk.get_client().submit_request(GetParam(), range);
    }
    ASSERT_LT(range.end(), end);
    cluster.run_for(20s);
    ASSERT_FALSE(disk.get_client().is_idle());
  }

  /// The only violations are the `ENOSPC` and the stall of `SetUp`.
  void expect_completion_within_limit() {
    EXPECT_TRUE(cluster.stop_workloads(30s));
    EXPECT_THAT(cluster.finish_and_list_violations(),
                testing::ElementsAre(testing::HasSubstr(": 1 requests failed"),
                                     testing::HasSubstr("stalled from")));
  }

  SimCluster cluster{omit_rebuild_reserve({.server_count = 3, .device_bytes = 32 * kMiB})};
  SimDisk& disk = cluster.add_disk({.size_bytes = kGiB, .limit = 100});
  uint64_t end = 0;
  ByteRange range{0, 256 * kKiB};
};

TEST_P(LimitedGuestWithoutSpace, ReadsAndTrimsOtherSectors) {
  EXPECT_TRUE(disk.read_range({0, kUnitBytes}, 2s));
  // This makes room for the other requests, and then shares the limit with them.
  disk.get_client().submit_request(check::RequestType::kTrim, {range.end(), end - range.end()});
  expect_completion_within_limit();
}

TEST_P(LimitedGuestWithoutSpace, KeepsTheLimitIfItIsPausedWhenTheWaitEnds) {
  disk.get_client().get_guest().set_paused(true);
  cluster.get_server(0).start();
  cluster.run_for(60s);
  disk.get_client().get_guest().set_paused(false);
  expect_completion_within_limit();
}

TEST_P(LimitedGuestWithoutSpace, ContinuesAfterASuspensionThatReturnsItsRequests) {
  const auto wait_for_reply = [&](Duration timeout) {
    const auto count_replies = [&] {
      return std::ranges::count(disk.get_record().requests, check::Outcome::kSuccess,
                                &check::Request::outcome);
    };
    const auto reply_count = count_replies();
    return cluster.wait_until([&] { return count_replies() > reply_count; }, timeout);
  };
  cluster.get_server(0).start();
  ASSERT_TRUE(wait_for_reply(20s));
  auto& front_end = disk.get_client().get_front_end();
  front_end.stop_queues();
  ASSERT_TRUE(cluster.wait_until([&] { return front_end.are_queues_stopped(); }, 3s));
  front_end.start_queues();
  EXPECT_TRUE(wait_for_reply(2s));
  expect_completion_within_limit();
}

INSTANTIATE_TEST_SUITE_P(, LimitedGuestWithoutSpace,
                         testing::Values(check::RequestType::kRead, check::RequestType::kWrite));

class UnavailableGroup : public testing::TestWithParam<check::RequestType> {};

TEST_P(UnavailableGroup, BlocksNoRequestToOtherGroups) {
  SimCluster cluster;
  SimDisk& disk = cluster.add_disk({.size_bytes = 16 * kGiB});
  ASSERT_TRUE(disk.write_range({0, kUnitBytes}));
  const pb::ClusterMap map = cluster.get_map();
  const Striping striping(disk.get_id(), map.groups_size(), map.stripe_bytes());
  for (const pb::Member& member : map.groups(0).members()) {
    cluster.get_server(member.server()).crash();
  }
  cluster.run_for(15s);
  uint64_t offset = 0;
  const auto find_next_range = [&](bool is_available) {
    ByteRange range;
    do {
      offset += map.stripe_bytes();
      range = {offset, 64 * kKiB};
    } while (has_live_data(cluster.get_map(),
                           cluster.get_map().groups(striping.locate_fragment(range).group)) !=
             is_available);
    return range;
  };
  disk.get_client().set_queue_depth(64);
  for (int count = 0; count < 48; ++count) {
    disk.get_client().submit_request(GetParam(), find_next_range(false));
  }
  cluster.run_for(1s);
  for (int count = 0; count < 2; ++count) {
    const ByteRange range = find_next_range(true);
    EXPECT_TRUE(disk.write_range(range, 10s));
    EXPECT_TRUE(disk.read_range(range, 10s));
    cluster.run_for(10s);
  }
  ASSERT_FALSE(disk.get_client().is_idle());
  for (const pb::Member& member : map.groups(0).members()) {
    cluster.get_server(member.server()).start();
  }
  EXPECT_TRUE(cluster.stop_workloads(10s));
  EXPECT_THAT(cluster.list_safety_violations(), testing::IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(, UnavailableGroup,
                         testing::Values(check::RequestType::kRead, check::RequestType::kWrite));

TEST(Space, TrimsOfEmptyRangesTakeNoSpaceOnAFullSubstitute) {
  SimCluster cluster(omit_rebuild_reserve({.server_count = 3, .device_bytes = 32 * kMiB}));
  SimDisk& disk = cluster.add_disk({.size_bytes = kGiB});
  fill_disk(disk);
  cluster.get_server(0).crash();
  cluster.run_for(10s);
  ASSERT_FALSE(cluster.is_fully_replicated());
  const BlockStore& store = *cluster.get_server(1).get_role().get_store();
  const uint64_t used_bytes = store.get_space_usage().used_bytes;
  disk.start_workload({.write_share = 0,
                       .trim_share = 1,
                       .sizes = {{kSectorBytes}},
                       .range = {kGiB / 2, kGiB / 2}});
  cluster.run_for(3s);
  EXPECT_TRUE(cluster.stop_workloads(10s));
  EXPECT_EQ(store.get_space_usage().used_bytes, used_bytes);
}

/// Returns a disk whose data takes `share` of the pool's capacity.
SimDisk& add_filled_disk(SimCluster& cluster, double share) {
  SimDisk& disk = cluster.add_disk({.size_bytes = kGiB});
  const uint64_t byte_count = share * get_pool_capacity_bytes(cluster);
  EXPECT_TRUE(disk.write_range({0, byte_count / (64 * kKiB) * (64 * kKiB)}));
  cluster.run_for(1s);
  return disk;
}

void start_new_writes(SimDisk& disk) {
  disk.start_workload({.rate = 10, .write_share = 1, .range = {kGiB / 2, kGiB / 2}});
}

TEST(Space, ALargerDeviceDoesNotMakeThePoolFull) {
  SimCluster cluster({.server_count = 3, .device_bytes = 32 * kMiB});
  SimDisk& disk = add_filled_disk(cluster, 0.5);
  start_new_writes(disk);
  replace_device(cluster, 128 * kMiB);
  EXPECT_TRUE(cluster.stop_workloads(10s));
  EXPECT_EQ(count_errors(disk), 0);
  EXPECT_EQ(get_status(cluster)["health"], "ok");
}

TEST(Space, ASmallerAddedServerDoesNotMakeThePoolFull) {
  SimCluster cluster({.device_bytes = 64 * kMiB});
  SimDisk& disk = add_filled_disk(cluster, 0.6);
  start_new_writes(disk);
  ServerNode& server = cluster.add_server();
  server.crash();
  server.device.wipe();
  server.device.set_size(32 * kMiB);
  server.start();
  cluster.run_for(20s);
  EXPECT_TRUE(cluster.stop_workloads(10s));
  EXPECT_EQ(count_errors(disk), 0);
  EXPECT_GT(count_memberships(cluster.get_map(), 4), 0);
  expect_intact_copies(cluster);
}

TEST(Space, ARestartWithoutALargeServerKeepsTheDataLimit) {
  SimCluster cluster({.device_bytes = 32 * kMiB});
  replace_device(cluster, 64 * kMiB);
  replace_device(cluster, 64 * kMiB, 1);
  cluster.get_server(0).crash();
  cluster.run_for(10s);
  const double expected_bytes = get_status(cluster)["free_bytes"];
  for (const size_t server : {1, 2, 3}) {
    cluster.get_server(server).restart();
    cluster.run_for(10s);
  }
  EXPECT_NEAR(get_status(cluster)["free_bytes"].get<double>(), expected_bytes, 64 * kKiB);
}

TEST(Space, AReturningServerGetsNoFurtherGroups) {
  SimCluster cluster({.server_count = 3, .device_bytes = 32 * kMiB});
  add_filled_disk(cluster, 0.58);
  for (const bool is_blank : {false, true}) {
    const auto count_homes = [&] {
      return std::ranges::count_if(cluster.get_map().groups(),
                                   [](const pb::Group& group) { return is_home_server(group, 0); });
    };
    const auto home_count = count_homes();
    cluster.get_server(0).crash();
    cluster.run_for(10s);
    if (is_blank) {
      cluster.get_server(0).device.wipe();
    }
    cluster.get_server(0).start();
    EXPECT_FALSE(cluster.wait_until([&] { return count_homes() > home_count + 1; }, 15s))
        << is_blank;
  }
}

TEST(Space, AServerCannotStopUnlessTheOthersHaveRoomForItsGroups) {
  SimCluster cluster({.device_bytes = 32 * kMiB});
  add_filled_disk(cluster, 0.6);
  EXPECT_EQ(cluster.call_api("GET", "/v1/servers/server-2").body["can_stop"], true);
  cluster.get_server(3).crash();
  expect_intact_copies(cluster);
  ASSERT_EQ(get_status(cluster)["degraded_groups"], 0);
  EXPECT_EQ(cluster.call_api("GET", "/v1/servers/server-2").body["can_stop"], false);
}

void expect_lack_of_space(const ApiResult& result) {
  EXPECT_EQ(result.status, 409);
  EXPECT_THAT(result.body.dump(), testing::HasSubstr("the remaining servers hold only"));
}

TEST(Space, NoDrainOrRemovalMakesThePoolNearlyFull) {
  SimCluster cluster({.device_bytes = 32 * kMiB});
  add_filled_disk(cluster, 0.5);
  expect_lack_of_space(cluster.call_api("POST", "/v1/servers/server-3/drain"));
  cluster.get_server(3).crash();
  ASSERT_TRUE(cluster.wait_until([&] { return !cluster.get_map().servers(3).is_up(); }));
  expect_lack_of_space(cluster.call_api("POST", "/v1/servers/server-3/drain"));
  expect_intact_copies(cluster);
  expect_lack_of_space(cluster.call_api("DELETE", "/v1/servers/server-3"));
  EXPECT_EQ(
      cluster.call_api("POST", "/v1/servers/server-3/drain", {{"allow_overcommit", true}}).status,
      200);
  EXPECT_LT(cluster.call_api("DELETE", "/v1/servers/server-3").status, 300);
}

TEST(Space, NoUpdateAdditionOrAbandonmentMakesThePoolNearlyFull) {
  SimCluster cluster({.device_bytes = 32 * kMiB});
  add_filled_disk(cluster, 0.5);
  const auto set_domain = [&](int server, bool allows_overcommit) {
    const std::string target = fmt::format("/v1/servers/server-{}", server);
    return cluster.call_api("PUT", target,
                            {{"addresses", cluster.call_api("GET", target).body["addresses"]},
                             {"failure_domain", "rack-a"},
                             {"allow_overcommit", allows_overcommit}});
  };
  ASSERT_EQ(set_domain(0, false).status, 200);
  expect_lack_of_space(set_domain(1, false));

  cluster.get_server(3).crash();
  ASSERT_TRUE(cluster.wait_until([&] { return !cluster.get_map().servers(3).is_up(); }));
  expect_intact_copies(cluster);
  expect_lack_of_space(cluster.call_api("POST", "/v1/servers/server-3/abandon"));

  for (const int server : {1, 2, 3}) {
    ASSERT_EQ(set_domain(server, true).status, 200);
  }
  expect_lack_of_space(cluster.call_api(
      "POST", "/v1/servers",
      {{"name", "server-4"}, {"addresses", {"server-4:7400"}}, {"failure_domain", "rack-b"}}));
}

TEST(Space, ADrainNeedsRoomOnEachOfTwoMachines) {
  SimCluster cluster(omit_rebuild_reserve({.servers_per_machine = 2, .device_bytes = 32 * kMiB}));
  SimDisk& disk = add_filled_disk(cluster, 0.6);
  expect_lack_of_space(cluster.call_api("POST", "/v1/servers/server-0/drain"));

  const nlohmann::json overcommit = {{"allow_overcommit", true}};
  ASSERT_EQ(cluster.call_api("POST", "/v1/servers/server-0/drain", overcommit).status, 200);
  cluster.run_for(20s);
  const ByteRange range{0, get_pool_capacity_bytes(cluster) * 59 / 100 / kMiB * kMiB};
  EXPECT_TRUE(disk.write_range(range));
  ASSERT_TRUE(disk.get_client().execute_request(check::RequestType::kTrim, {0, 16 * kMiB}));
  ASSERT_EQ(cluster.call_api("POST", "/v1/servers/server-0/drain").status, 200);
  EXPECT_TRUE(cluster.wait_until([&] { return count_memberships(cluster.get_map(), 0) == 0; }));
}

TEST(Space, AFailedServerIsDrainedOnlyOnceItCanBeRemoved) {
  SimCluster cluster({.device_bytes = 32 * kMiB, .server = {.device_model = kSlowDevice}});
  add_filled_disk(cluster, 0.2);
  cluster.get_server(3).crash();
  ASSERT_TRUE(cluster.wait_until([&] { return !cluster.get_map().servers(3).is_up(); }));
  EXPECT_EQ(cluster.call_api("POST", "/v1/servers/server-3/drain").body["mode"], "draining");
  expect_intact_copies(cluster);
  cluster.run_for(2s);
  EXPECT_EQ(cluster.call_api("GET", "/v1/servers/server-3").body["mode"], "drained");
  EXPECT_LT(cluster.call_api("DELETE", "/v1/servers/server-3").status, 300);
}

constexpr uint64_t kIndexMemoryBytes = 256 * kKiB;

/// Only format 1 takes memory for each extent.
ClusterOptions limit_index_memory() {
  ClusterOptions options{.server_count = 3, .layout = {.group_count = 6}};
  options.server.get_store_limits = [] { return StoreLimits{.memory_bytes = kIndexMemoryBytes}; };
  return select_store_format(store::kFirstFormat, options);
}

uint64_t get_index_bytes(SimCluster& cluster, size_t server) {
  return cluster.get_server(server).get_role().get_store()->get_space_usage().index_bytes;
}

TEST(SlowIndexMemory, TheIndexKeepsMemoryForARebuild) {
  SimCluster cluster(limit_index_memory());
  SimDisk& disk = cluster.add_disk({.size_bytes = kGiB});
  uint64_t offset = 0;
  while (disk.write_range({offset, kSectorBytes})) {
    offset += 2 * kSectorBytes;
    ASSERT_LT(get_index_bytes(cluster, 1), kIndexMemoryBytes / 2);
  }
  EXPECT_THAT(get_status(cluster)["problems"].dump(),
              testing::HasSubstr("its memory is the limit"));
  cluster.get_server(0).crash();
  expect_intact_copies(cluster);
  EXPECT_TRUE(disk.write_range({0, kSectorBytes}));
  EXPECT_LT(get_index_bytes(cluster, 1), kIndexMemoryBytes);
}

/// Only server 0 has little memory.
class SlowUnevenMemory : public testing::Test {
 protected:
  /// Writes separate sectors until `max_sector_count` or an error, and returns their number.
  static uint64_t fill_index(SimCluster& cluster, uint64_t max_sector_count) {
    cluster.get_server(0).config.get_store_limits = limit_index_memory().server.get_store_limits;
    cluster.get_server(0).restart();
    cluster.run_for(10s);
    SimDisk& disk = cluster.add_disk({.size_bytes = kGiB, .limit = 200});
    uint64_t sector_count = 0;
    while (sector_count < max_sector_count &&
           disk.write_range({sector_count * 32 * kKiB, kSectorBytes})) {
      ++sector_count;
    }
    cluster.run_for(10s);
    return sector_count;
  }

  /// At 32 bytes per extent, an even share exceeds the data limit of server 0.
  static constexpr uint64_t kSectorCount = kIndexMemoryBytes / 32 * 3 / 2;
};

TEST_F(SlowUnevenMemory, GroupsStayOnTheServersWithMoreMemory) {
  SimCluster cluster(select_store_format(store::kFirstFormat, {.layout = {.group_count = 48}}));
  EXPECT_EQ(fill_index(cluster, kSectorCount), kSectorCount);
  const uint32_t group_count = count_memberships(cluster.get_map(), 0);
  EXPECT_FALSE(cluster.wait_until(
      [&] { return count_memberships(cluster.get_map(), 0) != group_count; }, 20s));

  // Without two servers, server 0 would have to hold every group.
  expect_lack_of_space(cluster.call_api("POST", "/v1/servers/server-3/drain"));
  cluster.get_server(3).crash();
  expect_intact_copies(cluster);
  cluster.run_for(5s);
  EXPECT_EQ(get_status(cluster)["has_rebuild_space"], false);
  EXPECT_EQ(cluster.call_api("GET", "/v1/servers/server-2").body["can_stop"], false);
  EXPECT_EQ(cluster.call_api("GET", "/v1/servers/server-0").body["can_stop"], true);
}

TEST_F(SlowUnevenMemory, AFullPoolRebuildsOnTheServerWithLessMemory) {
  SimCluster cluster(
      select_store_format(store::kFirstFormat, {.server_count = 3, .layout = {.group_count = 48}}));
  EXPECT_LT(fill_index(cluster, kSectorCount), kSectorCount);
  cluster.get_server(2).crash();
  expect_intact_copies(cluster);
  const double used_share =
      cluster.get_server(0).get_role().get_store()->get_space_usage().get_used_share();
  EXPECT_GT(used_share, 0.8);
  EXPECT_LT(used_share, 1);
}

/// The parameter is true if the pool restarts without server 0, which sets `needs_tombstones`.
class TrimsDuringBackfill : public testing::TestWithParam<bool> {
 protected:
  static ClusterOptions create_options() {
    ClusterOptions options{.server_count = 3, .layout = {.group_count = 1}};
    options.server.get_store_limits = [] { return StoreLimits{.memory_bytes = 64 * kKiB}; };
    return select_store_format(store::kFirstFormat, options);
  }

  void SetUp() override {
    ASSERT_TRUE(disk.write_range({0, 64 * kKiB}));
    cluster.run_for(2s);
  }

  void start_backfill() {
    cluster.get_server(0).crash();
    if (GetParam()) {
      cluster.get_server(1).restart();
      substitute.restart();
    }
    cluster.run_for(15s);
    ASSERT_EQ(cluster.get_map().groups(0).needs_tombstones(), GetParam());
  }

  /// Returns whether the write of new data has succeeded.
  bool trim_holes_and_write() {
    for (uint64_t offset = 0; offset < 2 * kMiB; offset += 2 * kSectorBytes) {
      if (!empty_disk.get_client().execute_request(check::RequestType::kTrim,
                                                   {offset, kSectorBytes})) {
        break;
      }
    }
    const bool is_written = disk.write_range({64 * kKiB, kUnitBytes});
    EXPECT_EQ(substitute.get_role().get_store()->get_group_bytes(0), is_written ? kUnitBytes : 0);
    return is_written;
  }

  void expect_recovery() {
    substitute.frame_filter = nullptr;
    cluster.get_network().reset_connections({});
    EXPECT_TRUE(cluster.wait_until_replicated());
    cluster.run_for(5s);
    EXPECT_TRUE(disk.write_range({128 * kKiB, kUnitBytes}));
    EXPECT_TRUE(empty_disk.get_client().is_idle());
    EXPECT_THAT(cluster.list_safety_violations(), testing::IsEmpty());
  }

  SimCluster cluster{create_options()};
  SimDisk& disk = cluster.add_disk({.size_bytes = kMiB});
  SimDisk& empty_disk = cluster.add_disk({.size_bytes = kGiB});
  ServerNode& substitute = cluster.get_server(2);
};

TEST_P(TrimsDuringBackfill, LeaveRoomForNewDataAndTheCopy) {
  SingleGroupCluster::drop_fetch_replies(substitute);
  start_backfill();
  EXPECT_TRUE(trim_holes_and_write());
  EXPECT_TRUE(empty_disk.get_client().is_idle());
  expect_recovery();
}

TEST_P(TrimsDuringBackfill, LeaveRoomWithoutExtentLists) {
  SingleGroupCluster::delay_messages(
      substitute, [](const Message& message) { return message.peer.sync_reply().has_end(); });
  start_backfill();
  const bool is_written = trim_holes_and_write();
  expect_recovery();
  expect_unless_open_bug("SPACE-28", is_written, testing::IsTrue());
}

TEST_P(TrimsDuringBackfill, LeaveRoomWithoutAnEtcdQuorum) {
  SingleGroupCluster::drop_fetch_replies(substitute);
  start_backfill();
  cluster.get_metadata().set_available(false);
  const bool is_written = trim_holes_and_write();
  cluster.get_metadata().set_available(true);
  expect_recovery();
  expect_unless_open_bug("SPACE-28", is_written, testing::IsTrue());
}

INSTANTIATE_TEST_SUITE_P(, TrimsDuringBackfill, testing::Bool());

/// The parameter is the share of trims among the requests that split extents.
class SlowFullIndex : public testing::TestWithParam<double> {};

TEST_P(SlowFullIndex, StopsGrowingWhileWholeExtentsAreStillOverwrittenAndTrimmed) {
  SimCluster cluster(limit_index_memory());
  SimDisk& other = cluster.add_disk({.size_bytes = kMiB});
  ASSERT_TRUE(other.write_range({0, kMiB}));
  SimDisk& disk = cluster.add_disk({.size_bytes = 32 * kMiB});
  ASSERT_TRUE(disk.write_range({0, disk.get_size()}));
  disk.start_workload({.write_share = 1 - GetParam(),
                       .trim_share = GetParam(),
                       .sizes = {{kSectorBytes}},
                       .alignment = kSectorBytes});
  EXPECT_FALSE(
      cluster.wait_until([&] { return get_index_bytes(cluster, 0) > kIndexMemoryBytes; }, 5s));
  EXPECT_GT(get_index_bytes(cluster, 0), kIndexMemoryBytes / 2);
  EXPECT_TRUE(other.write_range({0, kMiB}));
  // The trim frees index entries, which can end the stall.
  const bool is_idle_before_trim = cluster.stop_workloads(1s);
  EXPECT_TRUE(other.get_client().execute_request(check::RequestType::kTrim, {0, kMiB}));
  expect_unless_open_bug("SPACE-8", is_idle_before_trim, testing::IsTrue());
}

INSTANTIATE_TEST_SUITE_P(, SlowFullIndex, testing::Values(0.0, 1.0));

}  // namespace
}  // namespace flowdisk::sim
