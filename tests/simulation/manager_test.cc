// The manager with real hosts and servers, measured at the NBD clients.
#include <gmock/gmock.h>

#include "manager/metadata_restore.h"
#include "protocol/control.pb.h"
#include "simulation/storm_cluster.h"

namespace flowdisk::sim {
namespace {

using Json = nlohmann::json;
using testing::IsEmpty;

void crash_managers(SimCluster& cluster) {
  for (ManagerNode* manager : cluster.get_managers()) {
    manager->crash();
  }
}

/// Returns the rate of all disks together.
double measure_total_rate(SimCluster& cluster, check::Period period) {
  double rate = 0;
  for (const auto& disk : cluster.get_disks()) {
    rate += disk->measure_period(period).units_per_second;
  }
  return rate;
}

/// Returns the lowest and highest total rate of the 5-second windows in `period`.
std::ranges::minmax_result<double> measure_window_range(SimCluster& cluster, check::Period period) {
  std::vector<double> rates;
  for (int step = 0; period.start + step * 0.1 + 5 <= period.end; ++step) {
    const double start = period.start + step * 0.1;
    rates.push_back(measure_total_rate(cluster, {start, start + 5}));
  }
  return std::ranges::minmax(rates);
}

void create_aggregated_policy(SimCluster& cluster, const std::string& rate_name, uint64_t rate) {
  const Json policy = {{"name", "tenant"}, {"type", "aggregated"}, {rate_name, rate}};
  ASSERT_EQ(cluster.call_api("POST", "/v1/policies", policy).status, 201);
  for (size_t host = 0; host < cluster.get_hosts().size(); ++host) {
    cluster.add_disk({.host = host, .policy = "tenant"});
  }
}

std::vector<MetadataEntry> read_metadata(SimCluster& cluster) {
  return cluster.get_metadata().read_now(
      {std::string(kMetadataPrefix), std::string(kMetadataPrefixEnd)});
}

void erase_metadata(SimCluster& cluster) {
  for (const MetadataEntry& entry : read_metadata(cluster)) {
    ASSERT_TRUE(cluster.get_metadata().commit_now({.mutations = {{entry.key, std::nullopt}}}));
  }
}

void restore_metadata(SimCluster& cluster, const std::vector<MetadataEntry>& backup,
                      const pb::ClusterMap& server_map) {
  crash_managers(cluster);
  const auto entries = prepare_restore(backup, {server_map}, WallTime{});
  ASSERT_TRUE(entries);
  erase_metadata(cluster);
  for (const MetadataEntry& entry : *entries) {
    ASSERT_TRUE(cluster.get_metadata().commit_now({.mutations = {{entry.key, entry.value}}}));
  }
  cluster.run_for(5s);
  cluster.get_manager(0).start();
}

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

class AggregatedLimit : public testing::TestWithParam<uint64_t> {};

TEST_P(AggregatedLimit, HoldsAcrossHostsWhileDemandMovesAndWithoutAManager) {
  SimCluster cluster({.host_count = 3});
  create_aggregated_policy(cluster, "limit", 1000);
  Duration on_time = 1100ms;
  for (const auto& disk : cluster.get_disks()) {
    on_time += 900ms;
    disk->start_workload(
        {.queue_depth = 4, .sizes = {{GetParam()}}, .on_time = on_time, .off_time = 3100ms});
  }
  const check::Period managed_period = cluster.run_period(40s);
  crash_managers(cluster);
  cluster.get_host(0).restart();
  cluster.run_for(10s);
  const double highest =
      measure_window_range(cluster, {managed_period.start, cluster.get_seconds()}).max;
  RecordProperty("highest_window", std::to_string(highest));
  RecordProperty("mean", std::to_string(measure_total_rate(cluster, managed_period)));
  EXPECT_LE(highest, 1000);
  EXPECT_GT(measure_total_rate(cluster, managed_period), 600);
}

TEST_P(AggregatedLimit, HoldsWhileTheShareOfASaturatingDiskIsLowered) {
  SimCluster cluster({.host_count = 2});
  create_aggregated_policy(cluster, "limit", 1000);
  cluster.get_disks()[0]->start_workload({.queue_depth = 2, .sizes = {{GetParam()}}});
  cluster.get_disks()[1]->start_workload({.on_time = 4300ms, .off_time = 6100ms});
  const double highest = measure_window_range(cluster, cluster.run_period(60s)).max;
  RecordProperty("highest_window", std::to_string(highest));
  EXPECT_LE(highest, 1000);
}

INSTANTIATE_TEST_SUITE_P(RequestSizes, AggregatedLimit, testing::Values(8 * kKiB, kMiB, 4 * kMiB));

TEST(AggregatedPolicy, GivesOneDemandingDiskNearlyTheWholeLimit) {
  SimCluster cluster({.host_count = 3});
  create_aggregated_policy(cluster, "limit", 1000);
  cluster.get_disks()[0]->start_workload({});
  cluster.run_for(2s);
  const auto [lowest, highest] = measure_window_range(cluster, cluster.run_period(8s));
  RecordProperty("lowest_window", std::to_string(lowest));
  EXPECT_GE(lowest, 950);
  EXPECT_LE(highest, 1000);
}

TEST(AggregatedPolicy, GivesOneDemandingDiskTheWholeReservationInAStorm) {
  SimCluster cluster({.host_count = 3});
  create_aggregated_policy(cluster, "reservation", 4000);
  for (size_t index = 0; index < 12; ++index) {
    cluster.add_disk({.host = index % 3}).start_workload({.queue_depth = 32, .write_share = 0});
  }
  for (size_t index = 0; index < 2; ++index) {
    SimDisk& disk = *cluster.get_disks()[index];
    disk.start_workload({.queue_depth = 64, .write_share = 0});
    cluster.run_for(2s);
    EXPECT_GE(disk.measure_period(cluster.run_period(5s)).units_per_second, 4000);
    disk.stop_workloads();
  }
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

TEST(MetadataRestore, ContinuesFromTheServersMapAndAboveEveryAttachEpoch) {
  SimCluster cluster;
  SimDisk& disk = cluster.add_disk({.size_bytes = 4 * kMiB});
  ASSERT_TRUE(disk.write_range({0, disk.get_size()}));
  const std::vector<MetadataEntry> backup = read_metadata(cluster);

  // The backup still counts server-0 as complete, and has the disk's first attach epoch.
  cluster.get_server(0).crash();
  ASSERT_TRUE(cluster.attach_disk(disk, 1) && cluster.attach_disk(disk, 0));
  ASSERT_TRUE(disk.write_range({0, disk.get_size()}) && cluster.wait_until_replicated());
  restore_metadata(cluster, backup, pb::ClusterMap(cluster.get_map()));

  cluster.get_server(0).start();
  disk.start_workload({.rate = 200});
  cluster.run_for(10s);
  ASSERT_TRUE(cluster.stop_workloads() && cluster.attach_disk(disk, 1));
  expect_intact_copies(cluster);
}

TEST(MetadataRestore, RecoversLaterAttachmentsFromTheHostsWithoutDisturbingThem) {
  SimCluster cluster;
  SimDisk& moved = cluster.add_disk({.name = "moved"});
  cluster.add_disk({.name = "grown"}).start_workload({.rate = 100});
  const auto post_request = [&](const std::string& target, const Json& body) {
    ASSERT_EQ(cluster.call_api("POST", "/v1/disks" + target, body).status / 100, 2) << target;
  };
  for (const std::string name : {"detached", "reused"}) {
    post_request("", {{"name", name}, {"size_bytes", kMiB}});
  }
  post_request("/detached/attach", {{"host", "host-0"}});
  const std::vector<MetadataEntry> backup = read_metadata(cluster);

  ASSERT_TRUE(cluster.attach_disk(moved, 1));
  moved.start_workload({.rate = 100});
  cluster.add_disk({.name = "created", .limit = 300}).start_workload({});
  post_request("/grown/resize", {{"size_bytes", kGiB}});
  post_request("/detached/detach", {});
  ASSERT_EQ(cluster.call_api("DELETE", "/v1/disks/reused").status, 200);
  post_request("", {{"name", "reused"}, {"size_bytes", kMiB}});
  post_request("/reused/attach", {{"host", "host-1"}});
  const auto get_disk = [&](const std::string& name) {
    return cluster.call_api("GET", "/v1/disks/" + name).body;
  };
  const auto list_disks = [&] {
    return Json{get_disk("moved"), get_disk("grown"), get_disk("created"), get_disk("detached")};
  };
  const Json expected_disks = list_disks();
  const std::string reused_id = get_disk("reused")["id"];

  restore_metadata(cluster, backup, pb::ClusterMap(cluster.get_map()));
  cluster.run_for(6s);
  EXPECT_EQ(list_disks(), expected_disks);
  EXPECT_EQ(get_disk("recovered-" + reused_id)["host"], "host-1");
  EXPECT_THAT(cluster.finish_and_list_violations(), IsEmpty());
  EXPECT_EQ(cluster.call_api("GET", "/v1/status").body["problems"], Json::array());
}

TEST(MetadataRestore, KeepsServingIoWhileAManagerRunsOnAnEmptyStore) {
  SimCluster cluster;
  cluster.add_disk().start_workload({.rate = 200});
  const std::vector<MetadataEntry> backup = read_metadata(cluster);
  const pb::ClusterMap server_map = cluster.get_map();
  erase_metadata(cluster);
  cluster.get_manager(0).restart();
  cluster.run_for(15s);
  restore_metadata(cluster, backup, server_map);
  cluster.run_for(15s);
  EXPECT_THAT(cluster.finish_and_list_violations(), IsEmpty());
  EXPECT_EQ(cluster.call_api("GET", "/v1/status").body["problems"], Json::array());
}

TEST(MetadataRestore, RefusesAnIncompleteBackupAndOneOfAnotherPool) {
  SimCluster cluster;
  pb::ClusterMap other_map = cluster.get_map();
  other_map.set_pool_id(other_map.pool_id() + 2);
  EXPECT_EQ(prepare_restore(read_metadata(cluster), {other_map}, {}).error().code,
            ErrorCode::kConflict);
  EXPECT_EQ(prepare_restore({}, {}, {}).error().code, ErrorCode::kCorrupt);
}

}  // namespace
}  // namespace flowdisk::sim
