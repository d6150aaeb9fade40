// A fault while another server is out: the planner admits or keeps out whichever serves more
// groups.
#include <gmock/gmock.h>

#include "placement/striping.h"
#include "protocol/peer.pb.h"
#include "sim/cluster/cluster.h"

namespace flowdisk::sim {
namespace {

/// The parameter is the seed.
class FaultAfterEviction : public testing::TestWithParam<uint64_t> {
 protected:
  void start_cluster(ClusterOptions options, double write_share = 0.5) {
    options.seed = GetParam();
    options.layout.group_count = 12;
    cluster.emplace(options);
    SimDisk& disk = cluster->add_disk({.size_bytes = 2 * kMiB});
    ASSERT_TRUE(disk.write_range({0, disk.get_size()}));
    disk.start_workload({.rate = 50, .write_share = write_share});
    cluster->run_for(2s + GetParam() * 70ms);
    // No rebuild ends, as with much more data.
    for (ServerNode* server : cluster->get_servers()) {
      server->frame_filter = [](const Identity&, const Frame& frame) {
        return is_synchronization_scan(frame) ? kDropFrame : kDeliverFrame;
      };
    }
  }

  void wait_until_up(ServerId server, bool is_up) {
    ASSERT_TRUE(
        cluster->wait_until([&] { return cluster->get_map().servers(server).is_up() == is_up; }));
  }

  void expect_service() {
    cluster->run_for(25s);
    EXPECT_LT(cluster->get_longest_stall(), 10);
    EXPECT_THAT(cluster->list_safety_violations(), testing::IsEmpty());
  }

  std::optional<SimCluster> cluster;
};

TEST_P(FaultAfterEviction, AServerThatIsCutOffFromItsPeersGivesUpItsLastCopies) {
  start_cluster({.server_count = 3});
  const ServerId paused = GetParam() % 3;
  const std::string separated =
      cluster->get_server((paused + 1 + GetParam() / 3 % 2) % 3).get_name();
  cluster->get_server(paused).set_paused(true);
  wait_until_up(paused, false);
  for (const ServerNode* server : cluster->get_servers()) {
    cluster->get_network().block_both_ways({separated, server->get_name()});
  }
  cluster->run_for(6s);
  cluster->get_server(paused).set_paused(false);
  expect_service();
}

TEST_P(FaultAfterEviction, AServerThatDropsLargePacketsEndsTheRejoinDelayOfAnother) {
  start_cluster({.server_count = 3});
  const ServerId paused = GetParam() % 3;
  for (int count = 0; count < 5; ++count) {
    wait_until_up(paused, true);
    cluster->get_server(paused).set_paused(true);
    wait_until_up(paused, false);
    cluster->get_server(paused).set_paused(false);
  }
  cluster->get_network().block_both_ways(
      {.source = cluster->get_server((paused + 1 + GetParam() / 3 % 2) % 3).get_name(),
       .min_packet_bytes = 1501});
  expect_service();
}

TEST_P(FaultAfterEviction, ThreeMachinesThatCrashInTurnLeaveEveryGroupOnTwoOfThem) {
  start_cluster({.server_count = 6, .servers_per_machine = 2}, /*write_share=*/0);
  const auto get_machine = [&](size_t step) {
    return std::span(cluster->get_servers()).subspan(2 * ((GetParam() + step) % 3), 2);
  };
  for (const size_t step : {0, 1, 2}) {
    for (ServerNode* server : get_machine(step)) {
      server->crash();
    }
    if (step < 2) {
      cluster->run_for(3s);
      std::ranges::for_each(get_machine(step), &ServerNode::start);
      // Within the rejoin delay.
      cluster->run_for(1500ms);
    }
  }
  expect_service();
}

TEST_P(FaultAfterEviction, AServerThatAcceptsNoConnectionStaysOut) {
  start_cluster({.server_count = 4});
  const ServerId faulty = GetParam() % 4;
  cluster->get_server(faulty).frame_filter = [](const Identity& peer, const Frame& frame) {
    pb::PeerMessage message;
    const bool is_reply =
        peer.role == Role::kManager ||
        (frame.type == MessageType::kPeer && frame.parse(message) &&
         (message.has_heartbeat_reply() ||
          (message.has_probe() && message.connection_class() != pb::CLASS_PRIORITY)));
    return is_reply ? kDeliverFrame : kDropFrame;
  };
  expect_service();
  EXPECT_EQ(cluster->get_map().servers(faulty).eviction_count(), 1);
  EXPECT_FALSE(cluster->get_map().servers(faulty).is_up());
}

INSTANTIATE_TEST_SUITE_P(, FaultAfterEviction, testing::Range<uint64_t>(0, 6));

/// The parameter is the seed.
class TwoOfFourServersDropRequests : public testing::TestWithParam<uint64_t> {};

// FAIL-29
TEST_P(TwoOfFourServersDropRequests, GroupsWithOneHealthyMemberServeWithinTenSeconds) {
  SimCluster cluster({.seed = GetParam(), .server_count = 4, .layout = {.group_count = 12}});
  SimDisk& disk = cluster.add_disk({.size_bytes = 2 * kMiB});
  SimDisk& other_disk = cluster.add_disk({.size_bytes = 2 * kMiB});
  ASSERT_TRUE(disk.write_range({0, disk.get_size()}));
  cluster.run_for(2s + GetParam() * 70ms);
  const pb::ClusterMap map = cluster.get_map();
  const pb::Group& shared_group = map.groups(static_cast<int>(GetParam()));
  for (const ServerId server : shared_group.home_servers()) {
    cluster.get_server(server).frame_filter = drop_io_request;
  }
  // This write reaches every group, so both servers report their fault at the same time.
  other_disk.get_client().submit_request(check::RequestType::kWrite, {0, other_disk.get_size()});

  const Striping striping(disk.get_id(), map.groups_size(), map.stripe_bytes());
  const double start_seconds = cluster.get_seconds();
  int tested_group_count = 0;
  for (GroupId group = 0; std::cmp_less(group, map.groups_size()); ++group) {
    const auto faulty_member_count = std::ranges::count_if(
        map.groups(static_cast<int>(group)).home_servers(),
        [&](ServerId server) { return is_home_server(shared_group, server); });
    if (faulty_member_count == 1) {
      const ByteRange range{striping.get_disk_offset(group, 0), kUnitBytes};
      ASSERT_TRUE(disk.write_range(range, 60s)) << "group " << group;
      ASSERT_TRUE(disk.read_range(range, 60s)) << "group " << group;
      ++tested_group_count;
    }
  }
  EXPECT_GT(tested_group_count, 0);
  EXPECT_LT(cluster.get_seconds() - start_seconds, 10);
  EXPECT_THAT(cluster.list_safety_violations(), testing::IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(, TwoOfFourServersDropRequests, testing::Range<uint64_t>(0, 6));

// Until then, the other links of a larger fault may not have broken yet.
TEST(UnsharedSuspicion, CausesAnEvictionOnlyAfterTwoSeconds) {
  SimCluster cluster;
  cluster.add_disk().start_workload({.rate = 50});
  cluster.run_for(10s);
  cluster.get_network().block_both_ways({"server-1", "server-2"});
  const auto has_eviction = [&] { return has_down_server(cluster.get_map()); };
  // The latest reply is up to 250 ms old, and the link breaks 1.1 s after it.
  EXPECT_FALSE(cluster.wait_until(has_eviction, 850ms + 2s));
  EXPECT_TRUE(cluster.wait_until(has_eviction, 1500ms));
}

}  // namespace
}  // namespace flowdisk::sim
