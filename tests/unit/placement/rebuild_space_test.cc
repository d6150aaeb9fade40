#include "placement/rebuild_space.h"

#include <gtest/gtest.h>

#include "placement/cluster_map.h"
#include "placement/map_transitions.h"
#include "placement/membership_change.h"

namespace flowdisk {
namespace {

struct Server {
  std::string machine;
  std::string domain;
  double capacity_bytes = 100;
};

RebuildSpace compute_space(const std::vector<Server>& servers) {
  std::vector<ServerDescription> descriptions;
  std::vector<double> capacity_bytes;
  for (const Server& server : servers) {
    const size_t index = descriptions.size();
    descriptions.push_back({fmt::format("server-{}", index),
                            {fmt::format("{}:{}", server.machine, index + 1)},
                            server.domain});
    capacity_bytes.push_back(server.capacity_bytes);
  }
  return compute_rebuild_space(create_cluster_map(1, {}, descriptions).value(), capacity_bytes);
}

TEST(RebuildSpace, CoversTheLargestMachineOrFailureDomain) {
  EXPECT_DOUBLE_EQ(compute_space({{"a"}, {"b"}, {"c"}, {"d"}}).max_used_share, 0.75);
  EXPECT_DOUBLE_EQ(compute_space({{"a"}, {"a"}, {"b"}, {"b"}}).max_used_share, 0.5);
  EXPECT_DOUBLE_EQ(compute_space({{"a", "x"}, {"b", "x"}, {"c"}, {"d"}, {"e"}}).max_used_share,
                   0.6);
  EXPECT_DOUBLE_EQ(compute_space({{"a"}, {"a"}, {"a"}, {"a"}}).max_used_share, 0.75);
}

TEST(RebuildSpace, EachGroupNeedsACopyOutsideTheLargestSurvivor) {
  EXPECT_DOUBLE_EQ(compute_space({{"a", "", 450}, {"b", "", 450}, {"c"}}).max_used_share, 0.2);
}

TEST(RebuildSpace, AnUnknownCapacityCountsAsTheMean) {
  EXPECT_DOUBLE_EQ(compute_space({{"a", "", 0}, {"b"}, {"c"}, {"d"}}).max_used_share, 0.75);
}

TEST(RebuildSpace, TheDrivesOfALostMachineFitIntoTheTargetPoolAtItsDataLimit) {
  constexpr uint32_t kDriveCount = 192;
  constexpr uint32_t kMachineDriveCount = 12;
  std::vector<ServerDescription> descriptions;
  std::vector<Eviction> evictions;
  for (ServerId server = 0; server < kDriveCount; ++server) {
    descriptions.push_back(
        {fmt::format("server-{}", server),
         {fmt::format("machine-{}:{}", server / kMachineDriveCount, server + 1)}});
    if (server < kMachineDriveCount) {
      evictions.push_back({server});
    }
  }
  const pb::ClusterMap map =
      create_cluster_map(1, {.group_count = 16 * kDriveCount}, descriptions).value();
  const double limit_share =
      compute_rebuild_space(map, std::vector<double>(kDriveCount, 100)).get_limit_share(0);
  EXPECT_NEAR(limit_share, 0.95 * 15 / 16, 1e-6);
  const pb::ClusterMap next = evict_servers(map, evictions);
  for (ServerId server = kMachineDriveCount; server < kDriveCount; ++server) {
    EXPECT_LT(limit_share * count_memberships(next, server) / count_memberships(map, server), 0.99);
  }
}

TEST(RebuildSpace, TwoServersReserveNothing) {
  const RebuildSpace space = compute_space({{"a"}, {"b"}});
  EXPECT_TRUE(space.lacks_servers);
  EXPECT_EQ(space.data_limit_share, 1);
  EXPECT_TRUE(compute_space({{"a"}, {"a"}, {"b"}}).lacks_servers);
  EXPECT_FALSE(compute_space({{"a"}, {"b"}, {"c"}}).lacks_servers);
}

TEST(RebuildSpace, CapacityThatAddsNoRoomDoesNotLowerTheLimitsOfOthers) {
  const double limit_share = compute_space({{"a"}, {"b"}, {"c"}}).get_limit_share(0);
  for (const double second_bytes : {100, 400}) {
    const RebuildSpace space = compute_space({{"a"}, {"b", "", second_bytes}, {"c", "", 400}});
    EXPECT_NEAR(space.get_limit_share(0), limit_share, 1e-6);
    EXPECT_NEAR(space.get_limit_share(2), limit_share / 4, 1e-6);
    EXPECT_NEAR(space.data_limit_bytes, 0.95 * 200, 1e-6);
  }
}

TEST(RebuildSpace, AThirdServerInOneOfTwoDomainsKeepsTheLimitOfEachDomain) {
  const RebuildSpace space =
      compute_space({{"a", "x"}, {"b", "x"}, {"c", "y"}, {"d", "y"}, {"e", "y"}});
  EXPECT_NEAR(2 * space.get_limit_share(0), 0.95, 1e-6);
  EXPECT_NEAR(3 * space.get_limit_share(4), 0.95, 1e-6);
}

TEST(RebuildSpace, ALoneServerOnTheSecondMachineBoundsTheData) {
  const RebuildSpace space = compute_space({{"a"}, {"a"}, {"a"}, {"b"}});
  EXPECT_NEAR(space.data_limit_bytes, 2 * 100 * space.get_limit_share(3), 1e-6);
}

}  // namespace
}  // namespace flowdisk
