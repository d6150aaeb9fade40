// A limited disk keeps completing requests, within its limit, whatever its other clients do.
#include "check/limits.h"
#include "simulation/host_support.h"
#include "simulation/open_bug.h"
#include "simulation/single_group_cluster.h"

namespace flowdisk::sim {
namespace {

using check::RequestType;

/// A second NBD connection, from a process that can pause by itself.
struct Tool {
  Tool(SimCluster& cluster, SimDisk& disk, const std::string& socket_path)
      : process(cluster.get_simulation(), "tool"),
        network(cluster.get_network().attach(process, {})),
        client({process, *network}, disk.get_history(), socket_path, 0) {
    EXPECT_TRUE(cluster.wait_until([this] { return client.is_connected(); }));
  }

  /// Pauses before it reads a reply.
  void send_requests(SimCluster& cluster, RequestType type, size_t count, uint64_t length) {
    client.set_queue_depth(count);
    for (size_t index = 0; index < count; ++index) {
      client.submit_request(type, {index * length, length});
    }
    cluster.run_for(3ms);
    process.set_paused(true);
  }

  SimProcess process;
  std::unique_ptr<SimNetworkInterface> network;
  DiskClient client;
};

class LimitProgress : public testing::Test {
 protected:
  void TearDown() override {
    const check::LimitResult result = check::check_limits(disk.get_record());
    EXPECT_EQ(result.exceeded_count, 0) << result.peak_ratio << " at " << result.peak_time;
  }

  SimCluster cluster;
  SimDisk& disk = cluster.add_disk({.limit = 200});
  const std::string socket_path = disk.get_client().get_socket_path();
};

TEST_F(LimitProgress, RepeatedLossOfTheStateFileStallsNoDisk) {
  disk.start_workload({.rate = 20});
  for (int count = 0; count < 3; ++count) {
    cluster.run_for(4s);
    cluster.get_host(0).crash();
    cluster.get_host(0).state_file.contents.clear();
    cluster.get_host(0).start();
  }
  ASSERT_TRUE(cluster.stop_workloads());
  expect_unless_open_bug("FAIL-16", cluster.get_longest_stall(), testing::Le(10));
}

TEST_F(LimitProgress, ForgottenSessionOnAReturningServerCausesNoWait) {
  HostNode& host = cluster.get_host(0);
  ServerNode& witness = cluster.get_server(0);
  disk.start_workload({.rate = 20});
  cluster.run_for(6s);
  host.crash();
  const std::string outdated_state = host.state_file.contents;
  for (ServerNode* server : cluster.get_servers()) {
    server->frame_filter = [server, &witness](const Identity&, const Frame& frame) {
      return server != &witness && frame.type == MessageType::kClient ? kDropFrame : kDeliverFrame;
    };
  }
  const auto get_fence = [&] { return witness.get_role().get_store()->get_fence(disk.get_id()); };
  const Session recorded_session = get_fence();
  host.start();
  cluster.run_for(1s);
  ASSERT_GT(get_fence(), recorded_session);
  host.crash();
  host.state_file.contents = outdated_state;
  witness.crash();
  for (ServerNode* server : cluster.get_servers()) {
    server->frame_filter = nullptr;
  }
  cluster.run_for(2s);
  host.start();
  cluster.run_for(10s);
  // The host's open request arrives before the fences of the peers.
  SingleGroupCluster::delay_messages(
      witness, [](const Message& message) { return message.peer.has_sync_reply(); }, 500ms);
  witness.start();
  for (int second = 0; second < 8; ++second) {
    EXPECT_GT(measure_rate(cluster, disk, 1s), 0) << second;
  }
  EXPECT_TRUE(cluster.get_map().servers(0).is_up());
}

TEST_F(LimitProgress, PausedReaderLeavesMostOfTheLimitAndResumesWithinIt) {
  Tool tool(cluster, disk, socket_path);
  tool.send_requests(cluster, RequestType::kRead, 48, 256 * kKiB);
  cluster.run_for(9s);
  disk.start_workload({.queue_depth = 1, .sizes = {{kSectorBytes}}});
  EXPECT_GT(measure_rate(cluster, disk, 20s), 0.75 * 200);
  tool.process.set_paused(false);
  EXPECT_TRUE(cluster.wait_until([&] { return tool.client.is_idle(); }, 15s));
  cluster.run_for(6s);
}

TEST_F(LimitProgress, ReadDoesNotWaitForTheReplyToAPausedWriter) {
  Tool tool(cluster, disk, socket_path);
  cluster.get_host(0).set_paused(true);
  tool.send_requests(cluster, RequestType::kWrite, 2, 32 * kKiB);
  cluster.get_host(0).set_paused(false);
  call_api_checked(cluster, "PUT", "/v1/disks/" + disk.get_name() + "/policy", {{"limit", 5}});
  cluster.run_for(5s);
  EXPECT_TRUE(disk.get_client().execute_request(RequestType::kRead, {32 * kKiB, kUnitBytes}, 10s));
}

TEST_F(LimitProgress, ReadDoesNotWaitForTheBlockedWriteOfAPausedClient) {
  Tool tool(cluster, disk, socket_path);
  tool.client.set_queue_depth(32);
  for (uint64_t index = 1; index <= 20; ++index) {
    tool.client.submit_request(RequestType::kRead, {index * 128 * kKiB, 128 * kKiB});
  }
  tool.client.submit_request(RequestType::kWrite, {0, kUnitBytes});
  tool.client.submit_request(RequestType::kWrite, {0, kUnitBytes});
  cluster.run_for(3ms);
  tool.process.set_paused(true);
  // One read arrives before the first reply is deferred, and one after it.
  for (int index = 0; index < 2; ++index) {
    EXPECT_TRUE(disk.get_client().execute_request(RequestType::kRead, {0, kUnitBytes}, 10s));
  }
  tool.process.set_paused(false);
  EXPECT_TRUE(cluster.wait_until([&] { return tool.client.is_idle(); }, 15s));
}

TEST_F(LimitProgress, UnreadReplyOfAWholeWindowIsRecalled) {
  Tool tool(cluster, disk, socket_path);
  tool.send_requests(cluster, RequestType::kRead, 1, 8 * kMiB);
  cluster.run_for(6s);
  EXPECT_TRUE(disk.get_client().execute_request(RequestType::kRead, {0, kUnitBytes}, 10s));
  disk.start_workload(kSectorFlood);
  EXPECT_GT(measure_rate(cluster, disk, 10s), 0.95 * 200);
}

TEST_F(LimitProgress, OversizedRequestPassesAnUnreadReply) {
  Tool tool(cluster, disk, socket_path);
  tool.send_requests(cluster, RequestType::kRead, 2, kUnitBytes);
  EXPECT_TRUE(disk.get_client().execute_request(RequestType::kRead, {0, 8 * kMiB}, 6s));
}

TEST_F(LimitProgress, PausedGuestLeavesHalfOfTheLimitToAReader) {
  disk.use_vhost_user();
  disk.start_workload({.queue_depth = 256, .write_share = 0, .sizes = {{64 * kKiB}}});
  cluster.run_for(3s);
  disk.get_client().get_guest().set_paused(true);
  cluster.run_for(6s);
  DiskClient& reader = disk.connect_reader(socket_path);
  const double start_seconds = cluster.get_seconds();
  for (int index = 0; index < 60; ++index) {
    ASSERT_TRUE(reader.execute_request(RequestType::kRead, {0, 256 * kKiB}, 10s));
  }
  EXPECT_GT(60 * 32 / (cluster.get_seconds() - start_seconds), 0.5 * 200);
  disk.get_client().get_guest().set_paused(false);
  cluster.run_for(6s);
  EXPECT_GT(measure_rate(cluster, disk, 10s), 0.95 * 200);
}

TEST_F(LimitProgress, RestoredGuestPaysForTheCompletionsThatItBrings) {
  disk.use_vhost_user();
  disk.start_workload({.queue_depth = 180, .write_share = 0});
  cluster.run_for(6s);
  DiskClient& client = disk.get_client();
  client.get_guest().set_paused(true);
  cluster.run_for(2s);
  cluster.get_host(0).restart();
  cluster.run_for(8s);
  client.get_guest().set_paused(false);
  cluster.run_for(6s);
}

TEST_F(LimitProgress, OversizedRequestPaysOnceIfTheServersAreSlow) {
  cluster.run_for(6s);
  disk.get_client().submit_request(RequestType::kRead, {0, 16 * kMiB});
  cluster.run_for(10s);
  cluster.get_network().block_both_ways({.source = "host-0"});
  cluster.run_for(3s);
  cluster.get_network().heal_all();
  EXPECT_TRUE(cluster.wait_until([&] { return disk.get_client().is_idle(); }, 5s));
}

TEST_F(LimitProgress, RepeatedAgentCrashesShareOneWait) {
  cluster.run_for(6s);
  ASSERT_TRUE(disk.get_client().execute_request(RequestType::kRead, {0, 7 * kMiB}));
  const double start_seconds = cluster.get_seconds();
  for (int index = 0; index < 3; ++index) {
    cluster.get_host(0).restart();
    cluster.run_for(1200ms);
  }
  disk.start_workload(kSectorFlood);
  cluster.run_for(10s);
  EXPECT_GT(disk.measure_period({start_seconds + 1, start_seconds + 7}).request_count, 0);
}

TEST_F(LimitProgress, SmallWriteZeroesPassesALargeTrim) {
  SimDisk& large = cluster.add_disk({.size_bytes = 64 * kMiB, .limit = 10});
  large.get_client().submit_request(RequestType::kTrim, {kMiB, 63 * kMiB});
  cluster.run_for(100ms);
  EXPECT_TRUE(large.get_client().execute_request(RequestType::kZero, {0, 4 * kKiB}, 3600ms));
}

}  // namespace
}  // namespace flowdisk::sim
