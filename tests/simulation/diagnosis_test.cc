// The latency figures against the clients' own records, and the diagnosis of each known bottleneck.
#include <gmock/gmock.h>

#include "sim/cluster/cluster.h"

namespace flowdisk::sim {
namespace {

using Json = nlohmann::json;
using testing::HasSubstr;

/// Longer than the latency window, so that it holds no earlier state.
constexpr Duration kSettleTime = 12s;

class DiagnosisTest : public testing::Test {
 protected:
  Json get_json(const std::string& target) {
    const ApiResult result = cluster.call_api("GET", target);
    EXPECT_EQ(result.status, 200) << result.body;
    return result.body;
  }

  Json diagnose_disk() { return get_json("/v1/disks/vm/diagnosis"); }

  /// Returns the diagnosis of the disk "vm" under `workload`.
  Json run_workload(const WorkloadOptions& workload, DiskOptions options = {}) {
    options.name = "vm";
    cluster.add_disk(options).start_workload(workload);
    cluster.run_for(kSettleTime);
    return diagnose_disk();
  }

  void add_network_latency(const std::string& machine, Duration one_way_latency) {
    cluster.get_network().set_machine_conditions(machine,
                                                 {.latency = {one_way_latency, one_way_latency}});
  }

  SimCluster cluster;
};

TEST_F(DiagnosisTest, FiguresAgreeWithTheClientAndTheInjectedDelay) {
  add_network_latency("host-0", 2ms);
  const Json diagnosis =
      run_workload({.rate = 400, .is_poisson = true, .write_share = 1}, {.reservation = 1000});
  const Measurement client = cluster.get_disks()[0]->measure_period({0, cluster.get_seconds()});
  const Json& latency = diagnosis["flow"]["latency"];
  EXPECT_EQ(latency["read"], nullptr);
  const auto get_write = [&](const char* key) { return latency["write"][key].get<double>(); };
  EXPECT_NEAR(get_write("p50_seconds") / to_seconds(client.p50_latency), 1, 0.15);
  EXPECT_NEAR(get_write("p99_seconds") / to_seconds(client.p99_latency), 1, 0.25);
  EXPECT_NEAR(get_write("network_seconds"), 0.0041, 0.0002);
  EXPECT_LT(get_write("host_seconds"), 0.0005);
  EXPECT_NEAR(
      get_write("host_seconds") + get_write("network_seconds") + get_write("device_seconds"),
      get_write("mean_seconds"), 5e-6);
  EXPECT_NEAR(diagnosis["mean_queue_depth"], 400 * get_write("mean_seconds"), 0.2);
  EXPECT_EQ(diagnosis["bottleneck"], "host_network");
  EXPECT_EQ(diagnosis["node"], "host-0");

  const Json server = get_json("/v1/servers/server-1/latency")["write"];
  EXPECT_NEAR(server["network"]["mean_seconds"], 0.0041, 0.0002);
  EXPECT_EQ(server["host"]["count"], 0);
}

TEST_F(DiagnosisTest, MetricsCountEveryRequestOnceAndTheRecentFiguresExpire) {
  SimDisk& disk = cluster.add_disk({.name = "vm", .reservation = 100});
  cluster.run_for(2s);
  disk.start_workload({.rate = 50, .write_share = 0, .on_time = 1s, .off_time = 2s});
  cluster.run_for(20s);
  disk.stop_workloads();
  cluster.run_for(kSettleTime);
  const uint64_t count = disk.measure_period({0, cluster.get_seconds()}).request_count;
  EXPECT_THAT(
      get_json("/metrics").get<std::string>(),
      HasSubstr(fmt::format(
          "flowdisk_flow_latency_seconds_count{{disk=\"vm\",operation=\"read\"}} {}\n", count)));
  EXPECT_EQ(diagnose_disk()["bottleneck"], "idle");
  EXPECT_EQ(get_json("/v1/servers/server-0")["latency"]["read"], nullptr);
}

TEST_F(DiagnosisTest, ShallowClient) {
  EXPECT_EQ(run_workload({.queue_depth = 1})["bottleneck"], "client");
}

TEST_F(DiagnosisTest, Limit) {
  const Json diagnosis = run_workload({}, {.limit = 200, .bandwidth = 100 * kMiB});
  EXPECT_EQ(diagnosis["bottleneck"], "limit");
  EXPECT_THAT(diagnosis["remedy"].get<std::string>(), HasSubstr("set-policy vm --limit"));
}

TEST_F(DiagnosisTest, BandwidthCap) {
  EXPECT_EQ(run_workload({}, {.limit = 5000, .bandwidth = kMiB})["bottleneck"], "bandwidth");
}

TEST_F(DiagnosisTest, BusyPool) {
  for (int index = 0; index < 6; ++index) {
    cluster.add_disk({.host = 1}).start_workload({.queue_depth = 32, .sizes = {{64 * kKiB}}});
  }
  EXPECT_EQ(run_workload({})["bottleneck"], "fair_share");
}

TEST_F(DiagnosisTest, WaitForWriteCreditCountsAsTimeInTheServer) {
  for (int index = 0; index < 6; ++index) {
    cluster.add_disk({.host = 1}).start_workload({.queue_depth = 32, .sizes = {{64 * kKiB}}});
  }
  const Json write = run_workload(
      {.queue_depth = 2, .write_share = 1, .sizes = {{32 * kKiB}}})["flow"]["latency"]["write"];
  EXPECT_LT(write["host_seconds"].get<double>(), 0.1 * write["device_seconds"].get<double>())
      << write;
}

TEST_F(DiagnosisTest, DeepQueueInABusyPoolIsNoStall) {
  cluster.add_disk({.host = 1}).start_workload({.queue_depth = 32, .sizes = {{64 * kKiB}}});
  const Json diagnosis =
      run_workload({.queue_depth = 64, .write_share = 1, .sizes = {{kMiB}}, .is_sequential = true},
                   {.size_bytes = 64 * kMiB});
  EXPECT_GT(diagnosis["flow"]["wait_seconds"], 2);
  EXPECT_EQ(diagnosis["bottleneck"], "fair_share");
}

TEST_F(DiagnosisTest, DeepQueueOfOverlappingWritesInABusyPoolIsNoStall) {
  cluster.add_disk({.host = 1}).start_workload({.queue_depth = 32, .sizes = {{64 * kKiB}}});
  const Json diagnosis = run_workload({.queue_depth = 64, .write_share = 1, .sizes = {{kMiB}}});
  EXPECT_GT(diagnosis["flow"]["wait_seconds"], 2) << diagnosis;
  EXPECT_EQ(diagnosis["bottleneck"], "fair_share") << diagnosis;
}

TEST_F(DiagnosisTest, SlowDevice) {
  cluster.get_server(2).get_role().set_model_speed(0.55);
  const Json diagnosis = run_workload({.queue_depth = 32, .write_share = 1});
  EXPECT_EQ(diagnosis["bottleneck"], "slow_server") << diagnosis;
  EXPECT_EQ(diagnosis["node"], "server-2");
}

TEST_F(DiagnosisTest, SlowLinkOfOneServer) {
  add_network_latency("server-1", 3ms);
  const Json diagnosis = run_workload({.rate = 200, .write_share = 1});
  EXPECT_EQ(diagnosis["bottleneck"], "server_network") << diagnosis;
  EXPECT_EQ(diagnosis["node"], "server-1");
}

TEST_F(DiagnosisTest, UnmetReservationHasTheCauseOfItsFlow) {
  const Json diagnosis = run_workload({.queue_depth = 256}, {.reservation = 20'000});
  EXPECT_EQ(diagnosis["flow"]["status"], "unmet");
  EXPECT_EQ(diagnosis["bottleneck"], diagnosis["flow"]["reason"]);
  EXPECT_EQ(get_json("/v1/status")["ready"], true);
}

TEST_F(DiagnosisTest, StallsAndSilence) {
  run_workload({.rate = 100});
  for (const ServerNode* server : cluster.get_servers()) {
    cluster.get_network().block_both_ways({"host-0", server->get_name()});
  }
  for (const CoordinatorNode* coordinator : cluster.get_coordinators()) {
    cluster.get_network().block_both_ways({"host-0", coordinator->get_name()});
  }
  cluster.run_for(6s);
  EXPECT_EQ(diagnose_disk()["bottleneck"], "no_route");
  cluster.get_network().heal_all();
  cluster.get_server(0).crash();
  cluster.get_server(1).crash();
  cluster.run_for(6s);
  EXPECT_EQ(diagnose_disk()["bottleneck"], "unavailable");
  cluster.get_host(0).crash();
  cluster.run_for(3s);
  EXPECT_EQ(diagnose_disk()["bottleneck"], "host_silent");
}

TEST_F(DiagnosisTest, DetachedDisk) {
  cluster.add_disk({.name = "vm", .host = std::nullopt});
  const Json diagnosis = diagnose_disk();
  EXPECT_EQ(diagnosis["bottleneck"], "detached");
  EXPECT_EQ(diagnosis["flow"], nullptr);
}

}  // namespace
}  // namespace flowdisk::sim
