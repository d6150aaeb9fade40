// Old writes and old owners that reappear.
#include <gmock/gmock.h>

#include "simulation/single_group_cluster.h"
#include "simulation/storm_cluster.h"

namespace flowdisk::sim {
namespace {

/// The parameters: a coordinator holds the write; a server restarts before the release.
class HeldWrite : public testing::TestWithParam<std::tuple<bool, bool>> {};

TEST_P(HeldWrite, NeverOverwritesTheWritesOfALaterConnection) {
  const auto [is_held_in_coordinator, restarts_server] = GetParam();
  SingleGroupCluster cluster;
  const auto pause_coordinators = [&](bool is_paused) {
    for (CoordinatorNode* coordinator : cluster.get_coordinators()) {
      coordinator->set_paused(is_paused);
    }
  };
  cluster.cut_direct_paths(0);
  if (is_held_in_coordinator) {
    ASSERT_TRUE(cluster.write_block());
    pause_coordinators(true);
  }
  cluster.start_write();
  if (is_held_in_coordinator) {
    cluster.get_network().heal_all();
  }
  cluster.disk.get_client().reconnect();
  ASSERT_TRUE(cluster.wait_until([&] { return cluster.disk.get_client().is_idle(); }));
  ASSERT_TRUE(cluster.write_block());
  if (restarts_server) {
    cluster.get_server(1).restart();
    cluster.run_for(500ms);
  }
  pause_coordinators(false);
  EXPECT_THAT(cluster.heal_and_list_violations(), testing::IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(, HeldWrite, testing::Combine(testing::Bool(), testing::Bool()));

TEST(Fencing, AHostWithoutItsStateFileIsNotFencedByItsOwnEarlierSession) {
  SingleGroupCluster cluster;
  bool drops_opens = true;
  for (const ServerId server : {0, 1, 2}) {
    SingleGroupCluster::delay_messages(cluster.get_server(server), [&](const Message& message) {
      return message.client.has_open_request() && drops_opens;
    });
  }
  cluster.move_disk();
  cluster.run_for(2s);
  cluster.get_host(1).crash();
  drops_opens = false;
  cluster.get_host(1).state_file.contents.clear();
  cluster.crash_and_evict(3);
  cluster.get_host(1).start();
  ASSERT_TRUE(cluster.write_block());
  EXPECT_THAT(cluster.heal_and_list_violations(), testing::IsEmpty());
}

TEST(Fencing, ANewOwnerWaitsWhileTheOldOneCanStillWriteToSomeGroup) {
  SimCluster cluster({.server_count = 5, .layout = {.group_count = 5}});
  SimDisk& disk = cluster.add_disk();
  DiskClient& old_client = disk.get_client();
  ASSERT_TRUE(disk.write_range({0, kMiB}));
  cluster.isolate_machines({"host-0", "server-0", "server-1"});
  ASSERT_TRUE(cluster.attach_disk(disk, 1));
  for (DiskClient* client : {&disk.get_client(), &old_client}) {
    for (uint64_t stripe = 0; stripe < 5; ++stripe) {
      client->submit_request(check::RequestType::kWrite,
                             {stripe * cluster.get_map().stripe_bytes(), kUnitBytes});
    }
    cluster.run_for(10s);
  }
  cluster.get_network().heal_all();
  EXPECT_TRUE(disk.read_range({0, kMiB}));
  expect_intact_copies(cluster);
}

TEST(SlowFencing, APausedHostCompletesNoNewRequestAfterItsDisksMoved) {
  StormCluster cluster({}, 500);
  cluster.get_host(0).set_paused(true);
  cluster.record_failover("host-0 pauses");
  std::vector<SimDisk*> moved_disks;
  // The requests in flight never complete, so each old socket gets a second client.
  std::vector<DiskClient*> late_clients;
  for (const auto& disk : cluster.get_disks()) {
    if (disk->get_record().info.host == "host-0") {
      late_clients.push_back(&disk->connect_reader(disk->get_client().get_socket_path()));
      late_clients.back()->mark_deposed();
      ASSERT_TRUE(cluster.attach_disk(*disk, 1));
      disk->start_workload({});
      moved_disks.push_back(disk.get());
    }
  }
  cluster.run_for(8s);
  const Duration resume_time = cluster.get_simulation().get_elapsed();
  cluster.get_network().block_both_ways({"host-0", "manager-0"});
  cluster.get_host(0).set_paused(false);
  for (DiskClient* client : late_clients) {
    client->submit_request(check::RequestType::kRead, {0, kSectorBytes});
    client->submit_request(check::RequestType::kWrite, {kSectorBytes, kSectorBytes});
  }
  cluster.run_for(200ms);
  cluster.expect_promises_held(10s);

  // The servers have refused every session. Without a manager, the host holds the requests.
  const pb::ExportList list = cluster.get_host(0).get_role().list_exports();
  EXPECT_EQ(list.exports_size(), std::ssize(moved_disks));
  EXPECT_TRUE(std::ranges::none_of(list.exports(), &pb::ExportList::Export::is_usable));
  for (SimDisk* disk : moved_disks) {
    int new_request_count = 0;
    for (const check::Request& request : disk->get_record().requests) {
      if (request.is_deposed && request.issued >= resume_time) {
        ASSERT_NE(request.outcome, check::Outcome::kSuccess);
        new_request_count += request.issued != check::kNever ? 1 : 0;
      }
    }
    EXPECT_GE(new_request_count, 2);
  }
}

}  // namespace
}  // namespace flowdisk::sim
