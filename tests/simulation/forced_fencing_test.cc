// A forced attachment or detachment that has succeeded has fenced the former host (MOVE-24).
#include "simulation/host_support.h"

namespace flowdisk::sim {
namespace {

using testing::HasSubstr;

/// The parameter is the action, "attach" or "detach".
class ForcedFencing : public testing::TestWithParam<std::string> {
 protected:
  ForcedFencing() {
    EXPECT_TRUE(write_sector());
    // The former host learns nothing, and the next one raises no fence.
    cluster.get_network().block_both_ways({"host-0", "manager-0"});
    for (ServerNode* server : cluster.get_servers()) {
      cluster.get_network().block_both_ways({"host-1", server->get_name()});
    }
    for (CoordinatorNode* coordinator : cluster.get_coordinators()) {
      coordinator->crash();
    }
  }

  bool write_sector() { return disk.write_range({0, kSectorBytes}, 3s); }

  ApiResult force_action() {
    nlohmann::json body{{"force", true}};
    if (GetParam() == "attach") {
      body["host"] = "host-1";
    }
    return cluster.call_api("POST", "/v1/disks/vm/" + GetParam(), body);
  }

  SimCluster cluster;
  SimDisk& disk = cluster.add_disk({.name = "vm"});
};

TEST_P(ForcedFencing, RefusesTheNextWrite) {
  // Without a connection, the leader waits for no release.
  cluster.get_manager(0).restart();
  cluster.run_for(5s);
  for (ServerNode* server : cluster.get_servers()) {
    cluster.get_network().block_both_ways({server->get_name(), SimMetadata::kMachine});
  }
  const ApiResult unconfirmed = force_action();
  if (GetParam() == "detach") {
    EXPECT_EQ(unconfirmed.status, 503);
    EXPECT_THAT(unconfirmed.body.dump(), HasSubstr("server-0, server-1, server-2, server-3"));
  } else {
    EXPECT_EQ(unconfirmed.status, 200);
  }
  cluster.get_network().heal_all();
  cluster.get_network().block_both_ways({"host-0", "manager-0"});
  ASSERT_EQ(force_action().status, 200);
  EXPECT_FALSE(write_sector());
}

TEST_P(ForcedFencing, WaitsForTheServersOfANewLeader) {
  cluster.get_manager(0).restart();
  ASSERT_EQ(force_action().status, 200);
  EXPECT_FALSE(write_sector());
}

TEST_P(ForcedFencing, SucceedsWithoutOneServer) {
  cluster.get_network().block_both_ways({"server-0", SimMetadata::kMachine});
  ASSERT_EQ(force_action().status, 200);
  cluster.get_server(3).crash();
  EXPECT_EQ(force_action().status, 200);
}

TEST_P(ForcedFencing, SucceedsWithoutServersIfTheFormerHostConfirms) {
  cluster.get_network().heal_all();
  for (ServerNode* server : cluster.get_servers()) {
    cluster.get_network().block_both_ways({server->get_name(), SimMetadata::kMachine});
  }
  EXPECT_EQ(force_action().status, 200);
  EXPECT_FALSE(write_sector());
}

TEST(ForcedDetachment, FailsWhileTwoEvictedServersMayServeTheHost) {
  SimCluster cluster({.server_count = 5});
  cluster.add_disk({.name = "vm"});
  const std::set<std::string> rack{"host-0", "server-0", "server-1"};
  for (const std::string& name : rack) {
    cluster.get_network().block_both_ways({name, SimMetadata::kMachine});
    for (const auto& node : cluster.get_nodes()) {
      if (!rack.contains(node->get_name())) {
        cluster.get_network().block_both_ways({name, node->get_name()});
      }
    }
  }
  ASSERT_TRUE(cluster.wait_until([&] {
    return !cluster.get_map().servers(0).is_up() && !cluster.get_map().servers(1).is_up();
  }));
  const ApiResult result = cluster.call_api("POST", "/v1/disks/vm/detach", {{"force", true}});
  EXPECT_EQ(result.status, 503);
  EXPECT_THAT(result.body.dump(), HasSubstr("server-0, server-1;"));
  cluster.get_network().heal_all();
  ASSERT_TRUE(cluster.wait_until_replicated());
  call_api_checked(cluster, "POST", "/v1/disks/vm/detach", {{"force", true}});
}

INSTANTIATE_TEST_SUITE_P(, ForcedFencing, testing::Values("attach", "detach"),
                         [](const auto& info) { return info.param; });

}  // namespace
}  // namespace flowdisk::sim
