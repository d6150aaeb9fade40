// The pool is down to one server, which then fails too.
#include <gmock/gmock.h>

#include "simulation/open_bug.h"
#include "simulation/single_group_cluster.h"

namespace flowdisk::sim {
namespace {

class LastServer : public testing::Test {
 protected:
  void TearDown() override { EXPECT_THAT(cluster.heal_and_list_violations(), testing::IsEmpty()); }

  void stop_other_servers() {
    for (const ServerId server : {3, 2, 1}) {
      cluster.crash_and_evict(server);
    }
    cluster.run_for(5s);
  }

  void replace_last_server() {
    cluster.get_server(0).crash();
    cluster.get_server(1).start();
    cluster.get_server(2).start();
    cluster.wait_until_up(0, false);
  }

  SingleGroupCluster cluster;
};

TEST_F(LastServer, IsNotAwaitedAfterTheShutdownOfAnIdlePool) {
  stop_other_servers();
  replace_last_server();
  EXPECT_TRUE(cluster.read_block());
  EXPECT_TRUE(cluster.write_block());
}

TEST_F(LastServer, IsNotAwaitedAfterItHasStartedAloneTwice) {
  for (int count = 0; count < 2; ++count) {
    cluster.crash_all_servers();
    cluster.get_server(0).start();
    cluster.wait_until_up(1, false);
    cluster.run_for(10s);
  }
  replace_last_server();
  EXPECT_TRUE(cluster.read_block());
  EXPECT_TRUE(cluster.write_block());
}

TEST_F(LastServer, ServesANewOwnerAndIsThenAwaitedByName) {
  stop_other_servers();
  cluster.move_disk();
  EXPECT_TRUE(cluster.read_block());
  replace_last_server();
  EXPECT_FALSE(cluster.read_block());
  EXPECT_THAT(cluster.call_api("GET", "/v1/status").body["problems"],
              testing::Contains("servers that are down and that I/O waits for: server-0"));
}

TEST_F(LastServer, IsNotAwaitedAfterItHasServedARead) {
  stop_other_servers();
  ASSERT_TRUE(cluster.read_block());
  replace_last_server();
  EXPECT_TRUE(cluster.read_block());
  EXPECT_TRUE(cluster.write_block());
}

TEST_F(LastServer, IsNotAwaitedAfterItHasServedANewOwner) {
  stop_other_servers();
  cluster.move_disk();
  ASSERT_TRUE(cluster.read_block());
  replace_last_server();
  expect_unless_open_bug("FAIL-6", cluster.read_block(), testing::IsTrue());
}

TEST_F(LastServer, ServesAReadOnceEtcdHasReturned) {
  stop_other_servers();
  cluster.get_metadata().set_available(false);
  cluster.disk.read_range(SingleGroupCluster::kBlock, 60s);
  cluster.get_metadata().set_available(true);
  EXPECT_TRUE(cluster.wait_until([&] { return cluster.disk.get_client().is_idle(); }, 5s));
}

}  // namespace
}  // namespace flowdisk::sim
