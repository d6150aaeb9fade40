// A server's share of the groups follows its write latency, unless its load explains that latency.
#include <gmock/gmock.h>

#include "placement/voluntary_eviction.h"
#include "simulation/storm_cluster.h"

namespace flowdisk::sim {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr ServerId kSlowServer = 1;

/// The parameter is the number of servers, of 2,000 units/s each.
class WriteLatencyLeave : public testing::TestWithParam<uint32_t> {
 protected:
  WriteLatencyLeave() {
    cluster.on_map_change = [this](const pb::ClusterMap& previous) {
      for (int server = 0; server < previous.servers_size(); ++server) {
        if (count_served_quarters(cluster.get_map().servers(server)) <
            count_served_quarters(previous.servers(server))) {
          leaving_servers.push_back(server);
        }
      }
    };
  }

  /// Starts a disk that reserves and uses `share` of the devices.
  void start_disk(double share, uint32_t queue_depth = 16) {
    const auto rate = static_cast<uint64_t>(share * GetParam() * 2000 / 1.3);
    cluster.add_disk({.size_bytes = 24 * kMiB, .reservation = rate})
        .start_workload({.rate = static_cast<double>(rate),
                         .queue_depth = queue_depth,
                         .sizes = {{kSectorBytes}}});
    cluster.run_for(2s);
  }

  void set_write_latency(Duration latency, ServerId server = kSlowServer) {
    cluster.get_server(server).device.get_options().write_latency = {latency, latency};
    cluster.record_failover("a device changes its write latency");
  }

  const pb::ServerEntry& get_entry() const { return cluster.get_map().servers(kSlowServer); }

  SimCluster cluster{{.server_count = GetParam(), .layout = {.group_count = 16 * GetParam()}}};
  std::vector<ServerId> leaving_servers;
};

INSTANTIATE_TEST_SUITE_P(, WriteLatencyLeave, testing::Values(4, 10));

// QOS-55
TEST_P(WriteLatencyLeave, ADeviceWithSlowWritesIsOutUntilItRecovers) {
  start_disk(0.08);
  set_write_latency(60ms);
  ASSERT_TRUE(cluster.wait_until([this] { return is_out_on_leave(get_entry()); }, 6s));
  EXPECT_THAT(get_entry().down_reason(), testing::HasSubstr("its device is too slow"));
  EXPECT_FALSE(cluster.wait_until([this] { return get_entry().is_up(); }, 40s));
  set_write_latency(50us);
  EXPECT_TRUE(cluster.wait_until([this] { return !is_on_leave(get_entry()); }, 16s));
  EXPECT_THAT(leaving_servers, ElementsAre(kSlowServer));
  EXPECT_THAT(cluster.finish_and_list_violations(), IsEmpty());
}

TEST_P(WriteLatencyLeave, APoolThatIsSlowEverywhereMovesNoGroup) {
  start_disk(0.08, 128);
  for (const Duration latency : {20ms, 60ms, 150ms}) {
    for (ServerId server = 0; server < GetParam(); ++server) {
      set_write_latency(latency + server * latency / 30, server);
    }
    cluster.run_for(10s);
  }
  EXPECT_THAT(leaving_servers, IsEmpty());
}

TEST_P(WriteLatencyLeave, SinglePausesMoveNoGroup) {
  start_disk(0.08);
  for (const Duration pause_time : {100ms, 300ms, 500ms, 800ms, 800ms}) {
    pause_node(cluster, cluster.get_server(kSlowServer), pause_time);
    cluster.run_for(3100ms);
  }
  EXPECT_THAT(leaving_servers, IsEmpty());
}

TEST_P(WriteLatencyLeave, AHotStripeThatOverloadsItsServersMovesNoGroup) {
  start_disk(0.3, 128);
  for (size_t host = 0; host < 2; ++host) {
    cluster.add_disk({.host = host, .reservation = 2000})
        .start_workload({.queue_depth = 512,
                         .write_share = 1,
                         .sizes = {{kSectorBytes}},
                         .range = {0, 64 * kKiB},
                         .alignment = kSectorBytes});
  }
  cluster.run_for(15s);
  EXPECT_THAT(leaving_servers, IsEmpty());
}

TEST_P(WriteLatencyLeave, ACollapsedDeviceIsStillRebuiltAtOnce) {
  start_disk(0.08);
  cluster.get_server(kSlowServer).get_role().set_model_speed(0.01);
  EXPECT_TRUE(
      cluster.wait_until([this] { return !get_entry().is_up() && !is_on_leave(get_entry()); }, 6s));
}

}  // namespace
}  // namespace flowdisk::sim
