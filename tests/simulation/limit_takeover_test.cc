// P4 across a forced attach during which servers fail.
#include "check/limits.h"
#include "placement/striping.h"
#include "simulation/host_support.h"
#include "simulation/single_group_cluster.h"

namespace flowdisk::sim {
namespace {

void expect_limit_held(SimDisk& disk) {
  const check::LimitResult result = check::check_limits(disk.get_record());
  EXPECT_EQ(result.exceeded_count, 0) << result.peak_ratio << " at " << result.peak_time;
  EXPECT_GE(result.peak_ratio, 0.95);
}

/// The parameter is the number of milliseconds from the partition to the old owner's last read.
class EvictedServer : public testing::TestWithParam<int> {};

INSTANTIATE_TEST_SUITE_P(Limit, EvictedServer, testing::Range(1600, 2001, 50));

TEST_P(EvictedServer, DoesNotRenewTheLeaseOfADeposedHost) {
  SimCluster cluster({.layout = {.group_count = 1}});
  // One window's budget is one fragment and two sectors.
  SimDisk& disk = cluster.add_disk({.bandwidth = 13 * kKiB});
  DiskClient& old_client = disk.get_client();
  cluster.run_for(12s);
  cluster.isolate_machines({"host-0", "server-0"});
  const double read_seconds = cluster.get_seconds() + GetParam() / 1000.0;
  for (int index = 0; index < 2; ++index) {
    old_client.submit_request(check::RequestType::kRead, {0, kSectorBytes});
  }
  ASSERT_TRUE(cluster.attach_disk(disk, 1));
  disk.start_workload({.write_share = 0, .sizes = {{kSectorBytes}}});
  cluster.run_for(from_seconds(read_seconds - cluster.get_seconds()));
  old_client.submit_request(check::RequestType::kRead, {0, kMaxFragmentBytes});
  cluster.run_for(1ms);
  pause_node(cluster, cluster.get_host(0), 990ms);
  cluster.run_for(15s);
  expect_limit_held(disk);
}

/// The parameter is the number of seconds for which one group cannot be fenced.
class LateFence : public testing::TestWithParam<int> {};

INSTANTIATE_TEST_SUITE_P(Limit, LateFence, testing::Range(12, 17));

TEST_P(LateFence, SuccessorWaitsForTheLeaseAfterItsLastGroup) {
  SimCluster cluster({.server_count = 5, .layout = {.group_count = 5}});
  SimDisk& disk = cluster.add_disk({.limit = 2});
  const auto start_workload = [&](GroupId group, uint64_t request_bytes) {
    const uint64_t stripe_bytes = cluster.get_map().stripe_bytes();
    const Striping striping(disk.get_id(), cluster.get_map().groups_size(), stripe_bytes);
    ByteRange range{0, request_bytes};
    while (striping.locate_fragment(range).group != group) {
      range.offset += stripe_bytes;
    }
    disk.start_workload({.queue_depth = 1, .sizes = {{request_bytes}}, .range = range});
  };
  start_workload(0, kMaxFragmentBytes);
  cluster.run_for(6s);
  cluster.isolate_machines({"host-0", "server-0", "server-1"});
  ASSERT_TRUE(cluster.attach_disk(disk, 1));
  start_workload(2, kUnitBytes);
  cluster.run_for(GetParam() * 1s - 6s);
  ASSERT_GT(measure_rate(cluster, disk, 6s), 1);
  cluster.get_network().heal_all();
  for (const char* node : {"manager-0", "server-2", "server-3", "server-4"}) {
    cluster.get_network().block_both_ways({"host-0", node});
  }
  cluster.run_for(15s);
  expect_limit_held(disk);
}

/// Kills host 0 and every server, starts all servers but the first, and attaches `disk` to host 1.
void restart_without_first_machines(SimCluster& cluster, SimDisk& disk) {
  cluster.get_host(0).crash();
  for (ServerNode* server : cluster.get_servers()) {
    server->crash();
  }
  for (ServerNode* server : cluster.get_servers()) {
    if (server != &cluster.get_server(0)) {
      server->start();
    }
  }
  ASSERT_TRUE(cluster.attach_disk(disk, 1));
}

TEST(LimitAfterPoolRestart, WaitOverlapsTheStartTimeoutOfAMissingServer) {
  SimCluster cluster({.server_count = 4});
  SimDisk& disk = cluster.add_disk({.limit = 500});
  cluster.run_for(12s);
  ASSERT_TRUE(disk.get_client().execute_request(check::RequestType::kRead, {0, kUnitBytes}));
  restart_without_first_machines(cluster, disk);
  EXPECT_TRUE(disk.get_client().execute_request(check::RequestType::kRead, {0, kUnitBytes}, 10s));
}

/// The parameter is the number of milliseconds after which the server starts.
class LateServer : public testing::TestWithParam<int> {};

INSTANTIATE_TEST_SUITE_P(Limit, LateServer, testing::Range(4000, 6501, 50));

TEST_P(LateServer, StallsNoDiskAfterAPoolRestart) {
  SimCluster cluster({.server_count = 4});
  SimDisk& disk = cluster.add_disk({.limit = 500});
  cluster.run_for(12s);
  restart_without_first_machines(cluster, disk);
  disk.get_client().submit_request(check::RequestType::kRead, {0, kUnitBytes});
  const Duration delay = GetParam() * 1ms;
  cluster.run_for(delay);
  cluster.get_server(0).start();
  EXPECT_TRUE(cluster.wait_until([&] { return disk.get_client().is_idle(); }, 10s - delay));
}

/// The parameter is true if the unfenced server's partner restarts before the forced attach.
class UnfencedServer : public testing::TestWithParam<bool> {};

INSTANTIATE_TEST_SUITE_P(Limit, UnfencedServer, testing::Bool());

/// Server 0 serves the deposed host and ignores its successor until `end_fault`.
void check_limit_with_unfenced_server(bool restarts_partner,
                                      absl::FunctionRef<void(SimCluster&)> end_fault) {
  SimCluster cluster({.server_count = 4, .layout = {.group_count = 1}});
  SimDisk& disk = cluster.add_disk({.bandwidth = 13 * kKiB});
  DiskClient& old_client = disk.get_client();
  if (restarts_partner) {
    // Server 1 then lists server 3 as unanswered.
    cluster.get_server(3).crash();
    cluster.run_for(3s);
    cluster.get_server(1).restart();
  }
  cluster.run_for(20s);
  cluster.get_network().block_both_ways({"host-0", "manager-0"});
  for (ServerNode* server : cluster.get_servers()) {
    const bool is_unfenced = server == &cluster.get_server(0);
    SingleGroupCluster::delay_messages(*server, [=](const Message& message) {
      return is_unfenced ? message.client.has_open_request() : message.sender == "host-0";
    });
  }
  // The server must not read the revocation either.
  cluster.get_network().block_both_ways({"server-0", SimMetadata::kMachine});
  ASSERT_TRUE(cluster.attach_disk(disk, 1));
  disk.start_workload({.write_share = 0, .sizes = {{kSectorBytes}}});
  for (int index = 0; index < 3; ++index) {
    ASSERT_TRUE(old_client.execute_request(check::RequestType::kRead, {0, kMaxFragmentBytes}, 10s));
  }
  end_fault(cluster);
  cluster.run_for(8s);
  EXPECT_GT(measure_rate(cluster, disk, 6s), 0);
  expect_limit_held(disk);
}

TEST_P(UnfencedServer, DelaysTheSuccessorWhileItsHeartbeatsAreAnswered) {
  check_limit_with_unfenced_server(GetParam(),
                                   [](SimCluster& cluster) { cluster.get_server(0).crash(); });
}

TEST_P(UnfencedServer, DelaysTheSuccessorUntilItsFence) {
  check_limit_with_unfenced_server(
      GetParam(), [](SimCluster& cluster) { cluster.get_server(0).frame_filter = nullptr; });
}

TEST_P(UnfencedServer, DelaysTheSuccessorUntilItsRestart) {
  check_limit_with_unfenced_server(GetParam(), [](SimCluster& cluster) {
    cluster.get_host(0).crash();
    cluster.get_server(0).crash();
    cluster.get_server(0).frame_filter = nullptr;
    cluster.get_network().heal_all();
    // Its peers must not evict it.
    for (const char* server : {"server-1", "server-2", "server-3"}) {
      cluster.get_network().block_both_ways({server, SimMetadata::kMachine});
    }
    cluster.get_server(0).start();
  });
}

}  // namespace
}  // namespace flowdisk::sim
