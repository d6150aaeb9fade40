// The used and the reserved space of disks.
#include <gmock/gmock.h>

#include <ranges>

#include "sim/cluster/metadata_backup.h"
#include "simulation/host_support.h"
#include "simulation/storm_cluster.h"

namespace flowdisk::sim {
namespace {

using Json = nlohmann::json;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr uint64_t kPaymentBytes = 16 * kMiB;

/// A payment disk with reserved space, and a test disk that is larger than the pool.
class SpacePool : public SimCluster {
 public:
  explicit SpacePool(ClusterOptions options = {.device_bytes = 32 * kMiB})
      : SimCluster(std::move(options)) {}

  Json get_json(const std::string& target) { return call_api("GET", target).body; }

  /// Writes new data to the test disk until the pool has refused it for 3 s. Returns its bytes.
  uint64_t fill_pool() {
    constexpr uint64_t kStepBytes = 256 * kKiB;
    const uint64_t start_bytes = filled_bytes_;
    for (int refusal_count = 0; refusal_count < 6;) {
      // A stripe of a full server must not end the fill of the others.
      int success_count = 0;
      for (int step = 0; step < 48; ++step, fill_offset_ += kStepBytes) {
        success_count += test.write_range({fill_offset_, kStepBytes}) ? 1 : 0;
      }
      filled_bytes_ += success_count * kStepBytes;
      refusal_count = success_count > 0 ? 0 : refusal_count + 1;
      run_for(500ms);
    }
    return filled_bytes_ - start_bytes;
  }

  /// Writes every sector of `disk` with unaligned requests at depth 16.
  void expect_whole_disk_writable(SimDisk& disk) {
    const auto first_index = std::ssize(disk.get_record().requests);
    disk.start_workload(
        {.write_share = 1, .sizes = {{1536}, {4 * kKiB}, {100 * kKiB}}, .alignment = kSectorBytes});
    run_for(1s);
    disk.stop_workloads();
    EXPECT_TRUE(disk.write_range({0, disk.get_size()}, 5s));
    EXPECT_EQ(std::ranges::count(disk.get_record().requests | std::views::drop(first_index),
                                 check::Outcome::kError, &check::Request::outcome),
              0);
  }

  SimDisk& payments =
      add_disk({.name = "payments", .size_bytes = kPaymentBytes, .reserve_space = true});
  SimDisk& test = add_disk({.name = "test", .size_bytes = 16 * kGiB});

 private:
  uint64_t fill_offset_ = 0;
  uint64_t filled_bytes_ = 0;
};

TEST(UsedBytes, FollowWritesAndTrimsAndCountOneCopy) {
  SpacePool pool({.manager_count = 2});
  ASSERT_TRUE(pool.test.write_range({512, 5 * kMiB}) && pool.test.write_range({512, kMiB}));
  EXPECT_EQ(pool.get_json("/v1/disks/test")["used_bytes"], 5 * kMiB);
  ASSERT_TRUE(pool.test.get_client().execute_request(check::RequestType::kTrim, {kMiB, kMiB}));
  pool.get_server(0).crash();
  pool.find_leader()->crash();
  pool.run_for(6s);
  const Json disks = pool.get_json("/v1/disks")["items"];
  EXPECT_EQ(disks[0]["used_bytes"], 0);
  EXPECT_EQ(disks[1]["used_bytes"], 4 * kMiB);
  EXPECT_THAT(pool.get_json("/metrics").get<std::string>(),
              HasSubstr(fmt::format("flowdisk_disk_used_bytes{{disk=\"test\"}} {}", 4 * kMiB)));
}

TEST(UsedBytes, KeepTheLastCountWhileAServerDoesNotAnswer) {
  SpacePool pool;
  ASSERT_TRUE(pool.test.write_range({0, 5 * kMiB}));
  pool.run_for(2s);
  pool.get_server(1).set_paused(true);
  for (int second = 0; second < 8; ++second) {
    EXPECT_EQ(pool.call_api("GET", "/v1/disks/test", {}, 1s).body["used_bytes"], 5 * kMiB);
    pool.run_for(1s);
  }
  ASSERT_TRUE(pool.test.write_range({0, 6 * kMiB}));
  pool.run_for(2s);
  EXPECT_EQ(pool.get_json("/v1/disks")["items"][1]["used_bytes"], 6 * kMiB);
}

/// The number of servers, and the servers on each machine.
class ReservedSpaceLoss : public testing::TestWithParam<std::pair<uint32_t, uint32_t>> {};

TEST_P(ReservedSpaceLoss, HoldsWithoutManagersAndAfterTheLossOfAMachine) {
  const auto [server_count, servers_per_machine] = GetParam();
  SpacePool pool({.server_count = server_count,
                  .servers_per_machine = servers_per_machine,
                  .device_bytes = 32 * kMiB});
  crash_managers(pool);
  // The servers and the agent have only their stores, their state file and etcd.
  for (Node* node : std::initializer_list<Node*>{&pool.get_server(0), &pool.get_host(0)}) {
    node->crash();
    node->start();
    ASSERT_TRUE(pool.wait_until_replicated());
  }
  EXPECT_GT(pool.fill_pool(), 0);
  for (uint32_t server = 1; server <= servers_per_machine; ++server) {
    pool.get_server(server_count - server).crash();
  }
  pool.run_for(3s);
  pool.fill_pool();
  pool.expect_whole_disk_writable(pool.payments);
  ASSERT_TRUE(pool.wait_until_replicated());
  EXPECT_TRUE(pool.payments.read_range({0, kPaymentBytes}));
  EXPECT_THAT(pool.list_safety_violations(), IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(, ReservedSpaceLoss,
                         testing::Values(std::pair(3, 1), std::pair(4, 2), std::pair(6, 2)));

TEST(ReservedSpace, HoldsWithoutRoomForARebuild) {
  SpacePool pool({.server_count = 2, .device_bytes = 32 * kMiB});
  pool.test.start_workload({.rate = 32, .batch_size = 16, .write_share = 1, .sizes = {{kMiB}}});
  pool.run_for(4s);
  pool.test.stop_workloads();
  pool.expect_whole_disk_writable(pool.payments);
}

TEST(ReservedSpace, HoldsWhileOneServerIsFilledAlone) {
  SpacePool pool({.device_bytes = 32 * kMiB});
  const Striping striping(pool.get_map(), {pool.test.get_id()});
  const uint64_t stripe_bytes = pool.get_map().stripe_bytes();
  int refusal_count = 0;
  for (uint64_t offset = 0; refusal_count < 20; offset += stripe_bytes) {
    const GroupId group = striping.locate_fragment({offset, kSectorBytes}).group;
    if (is_home_server(pool.get_map().groups(static_cast<int>(group)), 0)) {
      refusal_count += pool.test.write_range({offset, stripe_bytes}) ? 0 : 1;
    }
  }
  pool.get_server(1).crash();
  pool.expect_whole_disk_writable(pool.payments);
  EXPECT_TRUE(pool.wait_until_replicated());
}

TEST(ReservedSpace, ATrimOfTheReservedDiskFreesNothing) {
  SpacePool pool;
  pool.fill_pool();
  pool.test.start_workload(
      {.rate = 100, .write_share = 1, .sizes = {{64 * kKiB}}, .range = {8 * kGiB, kGiB}});
  pool.run_for(1s);
  const uint64_t used_bytes = pool.get_json("/v1/disks/test")["used_bytes"];
  for (int cycle = 0; cycle < 3; ++cycle) {
    ASSERT_TRUE(pool.payments.write_range({0, kPaymentBytes}));
    pool.run_for(1s);
    ASSERT_TRUE(
        pool.payments.get_client().execute_request(check::RequestType::kTrim, {0, kPaymentBytes}));
    pool.run_for(1s);
  }
  EXPECT_LT(pool.get_json("/v1/disks/test")["used_bytes"], used_bytes + kMiB);
}

TEST(ReservedSpace, AdmissionCoversCreationGrowthAndRecovery) {
  SpacePool pool;
  const auto create_disks = [&](const std::vector<std::string>& names, uint64_t size_bytes) {
    Json disks;
    for (const std::string& name : names) {
      disks.push_back({{"name", name}, {"size_bytes", size_bytes}, {"reserve_space", true}});
    }
    return pool.call_api("POST", "/v1/bulk/create", {{"disks", disks}});
  };
  const auto expect_refusal = [](const ApiResult& result, const std::string& subject) {
    EXPECT_EQ(result.status, 409);
    EXPECT_THAT(result.body.dump(), HasSubstr("cannot reserve the space of " + subject));
    EXPECT_THAT(result.body.dump(), HasSubstr("the pool has room for"));
  };
  const Json status = pool.get_json("/v1/status");
  EXPECT_NEAR(status["reserved_bytes"], 2 * kPaymentBytes, 0.05 * kPaymentBytes);
  const uint64_t size_bytes = status["free_bytes"].get<uint64_t>() / 2 * 6 / 10 / kMiB * kMiB;
  expect_refusal(create_disks({"a", "b"}, size_bytes), "2 disks");
  EXPECT_EQ(create_disks({"a"}, size_bytes).status, 201);
  expect_refusal(create_disks({"b"}, size_bytes), "disk 'b'");
  expect_refusal(pool.call_api("POST", "/v1/disks/a/resize", {{"size_bytes", 2 * size_bytes}}),
                 "disk 'a'");
  expect_refusal(pool.call_api("PUT", "/v1/disks/test/space", {{"reserve_space", true}}),
                 "disk 'test'");
  EXPECT_EQ(pool.call_api("POST", "/v1/disks/a/resize", {{"size_bytes", size_bytes + kMiB}}).status,
            200);

  EXPECT_EQ(pool.call_api("DELETE", "/v1/disks/a").status, 200);
  EXPECT_EQ(create_disks({"b"}, size_bytes).status, 201);
  expect_refusal(pool.call_api("POST", "/v1/deleted-disks/a/recover"), "disk 'a'");
  EXPECT_EQ(pool.call_api("PUT", "/v1/disks/b/space", {{"reserve_space", false}}).status, 200);
  EXPECT_EQ(pool.call_api("POST", "/v1/deleted-disks/a/recover").body["reserve_space"], true);
  EXPECT_EQ(pool.call_api("DELETE", "/v1/disks/a", {{"purge", true}}).status, 200);
  EXPECT_EQ(pool.get_json("/v1/status")["reserved_bytes"], status["reserved_bytes"]);
}

TEST(ReservedSpace, AdmissionCountsWhatTheServersHaveNotReported) {
  SpacePool pool;
  const uint64_t free_bytes = pool.get_json("/v1/status")["free_bytes"];
  pool.get_manager(0).frame_filter = [](const Identity&, const Frame& frame) {
    pb::ControlMessage message;
    return frame.parse(message) && message.server_report().has_reserved_space() ? 600ms
                                                                                : kDeliverFrame;
  };
  const auto create_disk = [&](const std::string& name) {
    return pool
        .call_api("POST", "/v1/disks",
                  {{"name", name},
                   {"size_bytes", free_bytes / 2 * 6 / 10 / kMiB * kMiB},
                   {"reserve_space", true}},
                  200ms)
        .status;
  };
  EXPECT_EQ(create_disk("a"), 0);
  EXPECT_EQ(create_disk("b"), 409);
}

TEST(ReservedSpace, AWrittenDiskNeedsOnlyItsRestAndAReleaseFreesIt) {
  SpacePool pool;
  SimDisk& ledger = pool.add_disk({.name = "ledger", .size_bytes = 8 * kMiB});
  ASSERT_TRUE(ledger.write_range({0, ledger.get_size()}));
  pool.fill_pool();
  EXPECT_EQ(pool.call_api("PUT", "/v1/disks/ledger/space", {{"reserve_space", true}}).status, 200);
  ASSERT_TRUE(ledger.get_client().execute_request(check::RequestType::kTrim, {0, 8 * kMiB}));
  EXPECT_LT(pool.fill_pool(), kMiB);
  pool.expect_whole_disk_writable(ledger);

  EXPECT_EQ(pool.call_api("PUT", "/v1/disks/payments/space", {{"reserve_space", false}}).status,
            200);
  EXPECT_GT(pool.fill_pool(), kPaymentBytes * 3 / 4);
  EXPECT_FALSE(pool.payments.write_range({0, kPaymentBytes}));
}

TEST(ReservedSpace, AChangeIsRefusedWhileTheHostCannotLearnOfIt) {
  SpacePool pool;
  pool.get_host(0).set_paused(true);
  pool.run_for(5s);
  const ApiResult result =
      pool.call_api("PUT", "/v1/disks/payments/space", {{"reserve_space", false}});
  EXPECT_THAT(result.body.dump(), HasSubstr("is not connected"));
}

TEST(ReservedSpace, AMetadataRestoreReplacesWhatTheServersKnow) {
  SpacePool pool;
  const Json reserved_bytes = pool.get_json("/v1/status")["reserved_bytes"];
  const std::vector<MetadataEntry> backup = read_metadata(pool);
  pool.call_api("PUT", "/v1/disks/payments/space", {{"reserve_space", false}});
  pool.add_disk({.host = std::nullopt, .size_bytes = 4 * kMiB, .reserve_space = true});
  const pb::ClusterMap map = pool.get_map();
  crash_managers(pool);
  erase_metadata(pool);
  ASSERT_TRUE(restore_metadata(pool, backup, map));
  pool.get_manager(0).start();
  pool.run_for(6s);
  EXPECT_EQ(pool.get_json("/v1/status")["reserved_bytes"], reserved_bytes);
}

TEST(SpaceRefusal, GivesAReasonAndOneEventThatOutlastsTheManagersAndTheAgent) {
  SpacePool pool;
  crash_managers(pool);
  pool.fill_pool();
  pool.run_for(15s);
  pool.get_host(0).crash();
  pool.get_host(0).start();
  pool.get_manager(0).start();
  pool.run_for(5s);
  const Json events = pool.get_json("/v1/events?type=space_refused")["items"];
  ASSERT_EQ(events.size(), 1U);
  EXPECT_EQ(events[0]["disk"], "test");
  EXPECT_THAT(pool.get_json("/v1/events?type=reservation_unmet")["items"], IsEmpty());

  // A VM pauses after its error.
  pool.fill_pool();
  pool.run_for(30s);
  const Json flow = pool.get_json("/v1/flows?order=attention")["items"][0];
  EXPECT_EQ(flow["disk"], "test");
  EXPECT_EQ(flow["reason"], "no_space");
  EXPECT_EQ(pool.get_json("/v1/disks/test/diagnosis")["bottleneck"], "no_space");
  ASSERT_TRUE(pool.test.get_client().execute_request(check::RequestType::kTrim, {0, kGiB}));
  pool.run_for(2s);
  EXPECT_EQ(pool.get_json("/v1/flows?search=test")["items"][0]["reason"], "none");
}

}  // namespace
}  // namespace flowdisk::sim
