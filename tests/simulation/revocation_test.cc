// The simulator has no certificates, so this covers the distribution of revocations only.
#include <gtest/gtest.h>

#include "sim/cluster/cluster.h"

namespace flowdisk::sim {
namespace {

TEST(Revocation, ReachesEveryRoleWithoutItsOwnAccessToEtcd) {
  SimCluster cluster;
  std::vector<std::shared_ptr<RevocationList>> lists;
  const auto restart_with_own_list = [&](auto& node) {
    node.config.revocations = lists.emplace_back(std::make_shared<RevocationList>());
    node.restart();
  };
  restart_with_own_list(cluster.get_server(0));
  restart_with_own_list(cluster.get_coordinator(0));
  restart_with_own_list(cluster.get_host(0));
  cluster.run_for(5s);
  for (const std::string name : {"server-0", "coordinator-0"}) {
    cluster.get_network().block_both_ways({name, SimMetadata::kMachine});
  }

  const nlohmann::json entry{{"role", "host"}, {"name", "retired"}, {"minimum_generation", 1}};
  ASSERT_EQ(cluster.call_api("POST", "/v1/revocations", {{"revocations", {entry}}}).status, 200);
  cluster.run_for(1s);
  // This one connects after the change.
  restart_with_own_list(cluster.get_coordinator(1));
  cluster.run_for(1s);
  for (const auto& list : lists) {
    EXPECT_FALSE(list->check_key({{"host", "retired"}}));
  }
}

}  // namespace
}  // namespace flowdisk::sim
