// The manager with real hosts and servers, measured at the NBD clients.
#include <gmock/gmock.h>

#include "protocol/control.pb.h"
#include "simulation/storm_cluster.h"

namespace flowdisk::sim {
namespace {

using Json = nlohmann::json;

TEST(ManagerFailover, KeepsEveryPromiseWithoutAnExemption) {
  StormCluster cluster({.manager_count = 3});
  cluster.find_leader()->crash();
  cluster.run_for(6s);
  ManagerNode& paused = *cluster.find_leader();
  paused.set_paused(true);
  cluster.run_for(7s);
  paused.set_paused(false);
  cluster.get_metadata().set_available(false);
  cluster.run_for(8s);
  cluster.get_metadata().set_available(true);
  cluster.run_for(6s);
  EXPECT_EQ(cluster.call_api("GET", "/v1/status").body["health"], "ok");
  cluster.expect_promises_held(500ms);
}

TEST(Grants, ReachEveryHostWithin500MillisecondsOfAStorm) {
  std::vector<double> delays;
  for (uint64_t seed = 1; seed <= 10; ++seed) {
    constexpr size_t kHostCount = 4;
    constexpr size_t kDiskCount = 13;
    SimCluster cluster({.seed = seed, .host_count = kHostCount});
    std::array<double, kHostCount> grants{};
    for (size_t host = 0; host < kHostCount; ++host) {
      cluster.get_host(host).frame_filter = [&, host](const Identity&, const Frame& frame) {
        pb::ControlMessage message;
        if (frame.type == MessageType::kControl && frame.parse(message) &&
            message.has_grant_update()) {
          grants[host] = DiskOptions().weight * message.grant_update().surplus_per_weight();
        }
        return kDeliverFrame;
      };
    }
    const WorkloadOptions greedy{.queue_depth = 128, .write_share = 0};
    SimDisk& incumbent = cluster.add_disk();
    for (size_t index = 1; index < kDiskCount; ++index) {
      cluster.add_disk({.host = 1 + index % (kHostCount - 1)});
    }
    incumbent.start_workload(greedy);
    cluster.run_for(1s + seed * 53ms);
    const double fair_share = 8000.0 / kDiskCount;
    ASSERT_GT(grants[0], 10 * fair_share);

    for (size_t index = 1; index < kDiskCount; ++index) {
      cluster.get_disks()[index]->start_workload(greedy);
    }
    const double start_seconds = cluster.get_seconds();
    const auto is_fair = [&](double grant) {
      return grant > 0.9 * fair_share && grant < 1.5 * fair_share;
    };
    ASSERT_TRUE(cluster.wait_until([&] { return std::ranges::all_of(grants, is_fair); }, 5s));
    delays.push_back(cluster.get_seconds() - start_seconds);
    cluster.run_for(1s);
    EXPECT_NEAR(incumbent.measure_period({start_seconds + 0.5, start_seconds + 1}).units_per_second,
                fair_share, 0.3 * fair_share);
  }
  RecordProperty("seconds", testing::PrintToString(delays));
  EXPECT_THAT(delays, testing::Each(testing::Lt(0.5)));
}

TEST(PolicyChange, TakesEffectUnderLoadWithinASecond) {
  SimCluster cluster;
  SimDisk& disk = cluster.add_disk({.limit = 2000});
  disk.start_workload({});
  cluster.run_for(6s);
  for (const int limit : {300, 1500}) {
    cluster.call_api("PUT", "/v1/disks/" + disk.get_name() + "/policy", {{"limit", limit}});
    cluster.run_for(500ms);
    EXPECT_EQ(cluster.call_api("GET", "/v1/flows").body["items"][0]["policy_state"], "enforced");
    EXPECT_NEAR(disk.measure_period(cluster.run_period(500ms)).units_per_second, limit,
                0.03 * limit);
  }
}

TEST(SlowDrain, ShowsProgressAndTimeLeft) {
  SimCluster cluster;
  SimDisk& disk = cluster.add_disk({.size_bytes = 192 * kMiB, .reservation = 4500});
  ASSERT_TRUE(disk.write_range({0, disk.get_size()}));
  disk.start_workload({.queue_depth = 64, .write_share = 0});
  const std::string target = "/v1/servers/server-0";
  EXPECT_EQ(cluster.call_api("DELETE", target).status, 409);
  EXPECT_EQ(cluster.call_api("POST", target + "/drain", {{"allow_overcommit", true}}).body["mode"],
            "draining");
  std::optional<double> estimated_seconds;
  double estimate_time = 0;
  ASSERT_TRUE(cluster.wait_until(
      [&] {
        Json server = cluster.call_api("GET", target).body;
        if (!estimated_seconds && server["rebuild"].is_object() &&
            server["rebuild"]["progress"] > 0.4) {
          estimated_seconds = server["rebuild"]["seconds_left"].get<double>();
          estimate_time = cluster.get_seconds();
        }
        return server["mode"] == "drained";
      },
      300s));
  const double actual_seconds = cluster.get_seconds() - estimate_time;
  RecordProperty("seconds", fmt::format("{} estimated, {} actual", estimated_seconds.value_or(0),
                                        actual_seconds));
  EXPECT_NEAR(estimated_seconds.value_or(0), actual_seconds, 0.5 * actual_seconds);
  EXPECT_EQ(cluster.call_api("DELETE", target).status, 200);
  EXPECT_EQ(cluster.call_api("GET", "/v1/servers").body["items"].size(), 3U);
}

}  // namespace
}  // namespace flowdisk::sim
