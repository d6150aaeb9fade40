#include "placement/load_shedding.h"

#include <gmock/gmock.h>

#include "placement/machines.h"
#include "placement/map_transitions.h"

namespace flowdisk {
namespace {

using testing::DoubleNear;
using testing::Each;
using testing::Pair;

/// Six servers in three failure domains have 20 groups of 10 units/s each. Server 0 is late.
class SheddingTransition : public testing::Test {
 protected:
  SheddingTransition() {
    std::vector<ServerDescription> servers;
    servers.reserve(6);
    for (int index = 0; index < 6; ++index) {
      servers.push_back({fmt::format("server-{}", index),
                         {fmt::format("host-{}:7400", index)},
                         fmt::format("rack-{}", index / 2)});
    }
    map = create_cluster_map(1, {.group_count = 60}, servers).value();
    for (GroupId group = 0; group < 60; ++group) {
      if (is_home_server(map.groups(group), 0)) {
        rates[group] = 10;
      }
    }
    loads[0] = {200, 200, true};
  }

  std::optional<pb::ClusterMap> shed(double kept_rate) const {
    return shed_groups(map, 0, loads, rates, kept_rate);
  }
  void evict_server(ServerId server) {
    const Eviction eviction{server};
    map = evict_servers(map, {&eviction, 1});
  }
  void complete_copies(ServerId server) {
    std::vector<Promotion> promotions;
    promotions.reserve(60);
    for (GroupId group = 0; group < 60; ++group) {
      promotions.push_back({group, map.groups(group).epoch()});
    }
    map = promote_members(map, server, promotions);
  }

  pb::ClusterMap map;
  GroupRates rates;
  std::vector<ServerWriteLoad> loads{6, {200, 1000}};
};

TEST_F(SheddingTransition, ReplacesTheServerAsInAFailoverInAsManyGroupsAsNeeded) {
  const pb::ClusterMap next = shed(120).value();
  EXPECT_EQ(count_memberships(next, 0), 12);
  EXPECT_EQ(count_shed_groups(next, 0), 8);
  EXPECT_EQ(summarize_groups(next).unavailable_count, 0);
  EXPECT_TRUE(next.servers(0).is_up());
  for (const pb::Group& group : next.groups()) {
    EXPECT_EQ(group.epoch() == next.epoch(), has_shed_group(group, 0));
    if (has_shed_group(group, 0)) {
      EXPECT_TRUE(is_former_member(group, 0));
      EXPECT_NE(find_successor(group), nullptr);
      EXPECT_EQ(get_overlap(next, group.members(0).server(), group.members(1).server()),
                Overlap::kNone);
    }
  }
}

TEST_F(SheddingTransition, StartsWithTheHottestGroup) {
  const GroupId hot_group = rates.rbegin()->first;
  rates[hot_group] = 200;
  loads[0] = {390, 400, true};
  const pb::ClusterMap next = shed(300).value();
  EXPECT_EQ(count_shed_groups(next, 0), 1);
  EXPECT_TRUE(has_shed_group(next.groups(hot_group), 0));
}

TEST_F(SheddingTransition, KeepsIdleGroupsBesideAHotGroupThatFitsNowhere) {
  for (auto& [group, rate] : rates) {
    rate = 1;
  }
  rates.begin()->second = 981;
  loads[0] = {1000, 1000, true};
  EXPECT_FALSE(shed(750));
}

TEST_F(SheddingTransition, NeedsPeersThatAreKnownToHaveRoom) {
  for (const ServerWriteLoad& peer : {ServerWriteLoad{200, 210}, {200, 1000, true}, {}}) {
    std::fill(loads.begin() + 1, loads.end(), peer);
    EXPECT_FALSE(shed(150));
  }
}

TEST_F(SheddingTransition, AMuchSlowerServerShedsToPunctualPeersThatSeemAsBusy) {
  std::fill(loads.begin() + 1, loads.end(), ServerWriteLoad{980, 1000});
  EXPECT_EQ(count_shed_groups(shed(150).value(), 0), 5);
}

TEST_F(SheddingTransition, NeverPutsBothCopiesIntoOneFailureDomain) {
  loads[1].capacity = loads[4].capacity = loads[5].capacity = 0;
  const pb::ClusterMap next = shed(0).value();
  for (const auto& [index, rate] : rates) {
    const pb::Group& group = next.groups(index);
    EXPECT_EQ(has_shed_group(group, 0), is_home_server(group, 4) || is_home_server(group, 5));
  }
}

TEST_F(SheddingTransition, KeepsTheOnlyCompleteCopyOfAGroup) {
  evict_server(2);
  map = shed(0).value();
  EXPECT_EQ(summarize_groups(map).unavailable_count, 0);
  for (const auto& [group, rate] : rates) {
    EXPECT_NE(has_shed_group(map.groups(group), 0), is_home_server(map.groups(group), 2));
  }
}

TEST_F(SheddingTransition, TheServerReturnsWhenAGroupNeedsItsOldCopy) {
  map = shed(0).value();
  evict_server(2);
  for (const auto& [group, rate] : rates) {
    EXPECT_NE(has_shed_group(map.groups(group), 0), is_home_server(map.groups(group), 2));
  }
}

TEST_F(SheddingTransition, TheServerIsTheLastChoiceAsASubstitute) {
  map = shed(0).value();
  for (ServerId server = 1; server < 6; ++server) {
    complete_copies(server);
  }
  evict_server(2);
  EXPECT_EQ(count_memberships(map, 0), 0);
}

TEST_F(SheddingTransition, ADownServerRejoinsWithoutGroups) {
  EXPECT_FALSE(shed_groups_of_down_server(map, 0));
  evict_server(0);
  map = join_server(shed_groups_of_down_server(map, 0).value(), {.server = 0}).value();
  EXPECT_EQ(count_memberships(map, 0), 0);
  EXPECT_EQ(count_shed_groups(map, 0), 20);
}

TEST_F(SheddingTransition, RestorationIsGradualAndEndsInTheOriginalPlacement) {
  map = shed(0).value();
  map = restore_groups(map, 0, rates, 0).value();
  EXPECT_EQ(count_memberships(map, 0), 1);
  map = restore_groups(map, 0, rates, 35).value();
  EXPECT_EQ(count_memberships(map, 0), 4);
  map = restore_groups(map, 0, rates, 1000).value();
  EXPECT_FALSE(restore_groups(map, 0, rates, 1000));
  complete_copies(0);
  for (const pb::Group& group : map.groups()) {
    EXPECT_THAT(group.shed_homes(), testing::IsEmpty());
    EXPECT_EQ(group.members_size(), 2);
    EXPECT_EQ(count_live_copies(map, group), 2);
  }
  EXPECT_EQ(count_memberships(map, 0), 20);
}

TEST(Recovery, NeedsCapacityAndNotOnlyLessDemand) {
  const auto recovers = [](double capacity, double rate_per_group) {
    std::vector<ServerWriteLoad> loads(5, {11 * rate_per_group, 1000});
    loads[0] = {6 * rate_per_group, capacity};
    return has_recovered(0, loads, {{0, 4 * rate_per_group}}, 400);
  };
  EXPECT_FALSE(recovers(400, 1));
  EXPECT_FALSE(recovers(800, 89));
  EXPECT_TRUE(recovers(800, 50));
  EXPECT_TRUE(recovers(980, 89));
}

TEST(GroupRateEstimate, RemovesOnlyTheSpreadThatChanceExplains) {
  EXPECT_THAT(estimate_group_rates({{0, 7}, {1, 13}, {2, 10}}, 30, 2), Each(Pair(testing::_, 5)));
  EXPECT_THAT(estimate_group_rates({{0, 10}, {1, 1000}, {2, 10}}, 1020, 1).at(1),
              DoubleNear(1000, 2));
  EXPECT_THAT(estimate_group_rates({{0, 0}, {1, 0}}, 0, 1), Each(Pair(testing::_, 1)));
}

}  // namespace
}  // namespace flowdisk
