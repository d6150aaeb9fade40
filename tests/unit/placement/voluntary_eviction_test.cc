#include "placement/voluntary_eviction.h"

#include <gtest/gtest.h>

#include "placement/machines.h"
#include "placement/map_transitions.h"
#include "unit/placement/single_transitions.h"

namespace flowdisk {
namespace {

class VoluntaryEviction : public testing::Test {
 protected:
  /// Server `index` is on the machine `machines[index]`.
  void create_pool(std::string_view machines) {
    std::vector<ServerDescription> servers;
    for (const char machine : machines) {
      const size_t index = servers.size();
      servers.push_back(
          {fmt::format("server-{}", index), {fmt::format("{}:{}", machine, 7400 + index)}});
    }
    map = create_cluster_map(1, {.group_count = 96}, servers).value();
    spaces.assign(servers.size(), {.needed_bytes = 10, .capacity_bytes = 100});
    for (ServerId server = 0; server < servers.size(); ++server) {
      join(server);
    }
  }

  bool can_evict(ServerId server) const { return can_evict_voluntarily(map, server, spaces); }
  void evict(ServerId server, bool is_voluntary) {
    map = evict_servers(map, std::array{Eviction{server, "test", is_voluntary}});
  }
  void join(ServerId server) { map = join_server(map, {server, 1, 1}).value(); }

  /// Returns true if the map has changed.
  bool apply_departure(ServerId server, const std::string& reason = "test") {
    const bool should_depart = !reason.empty() && can_depart(map, server, spaces);
    if (should_depart == is_departing(map.servers(server))) {
      return false;
    }
    map = change_membership(map, {.departures = {{server, should_depart ? reason : ""}}});
    return true;
  }

  void promote_server(ServerId server) {
    std::vector<Promotion> promotions;
    for (GroupId group = 0; std::cmp_less(group, map.groups_size()); ++group) {
      promotions.push_back({group, map.groups(group).epoch()});
    }
    map = promote_members(map, server, promotions);
  }

  void finish_rebuild() {
    for (ServerId server = 0; server < spaces.size(); ++server) {
      promote_server(server);
    }
  }

  pb::ClusterMap map;
  std::vector<ServerSpace> spaces;
};

TEST_F(VoluntaryEviction, TakesServersOfOneMachineOnly) {
  create_pool("aabbccdd");
  ASSERT_TRUE(can_evict(0));
  evict(0, true);
  EXPECT_TRUE(can_evict(1));
  EXPECT_FALSE(can_evict(2));
  finish_rebuild();
  EXPECT_FALSE(can_evict(2));
  join(0);
  EXPECT_TRUE(can_evict(2));
}

TEST_F(VoluntaryEviction, TakesOneServerOfAPoolOnOneMachine) {
  create_pool("aaaaa");
  ASSERT_TRUE(can_evict(0));
  evict(0, true);
  finish_rebuild();
  EXPECT_FALSE(can_evict(1));
}

TEST_F(VoluntaryEviction, WaitsForTheRebuildOfAFailedServer) {
  create_pool("abcde");
  evict(0, false);
  EXPECT_FALSE(can_evict(1));
  finish_rebuild();
  EXPECT_TRUE(can_evict(1));
}

TEST_F(VoluntaryEviction, TakesAServerThatHasReturnedAndNotCaughtUp) {
  create_pool("abcd");
  evict(0, true);
  join(0);
  EXPECT_TRUE(can_evict(0));
  EXPECT_FALSE(can_evict(1));
}

TEST_F(VoluntaryEviction, NeedsRoomOnEveryOtherServer) {
  create_pool("abcd");
  spaces.assign(4, {.needed_bytes = 70, .capacity_bytes = 100});
  EXPECT_TRUE(can_evict(0));
  spaces[3].needed_bytes = 75;
  EXPECT_FALSE(can_evict(0));
}

TEST_F(VoluntaryEviction, LeavesTheCopiesOnTwoMachines) {
  create_pool("ab");
  EXPECT_FALSE(can_evict(0));
  create_pool("abb");
  EXPECT_FALSE(can_evict(0));
  EXPECT_TRUE(can_evict(1));
}

TEST_F(VoluntaryEviction, IsRememberedUntilTheEvictionCountIsReset) {
  create_pool("abcd");
  evict(0, true);
  join(0);
  evict(0, false);
  EXPECT_TRUE(is_out_voluntarily(map.servers(0)));
  join(0);
  map.mutable_servers(0)->set_eviction_count(0);
  evict(0, false);
  EXPECT_FALSE(is_out_voluntarily(map.servers(0)));
}

TEST_F(VoluntaryEviction, ADepartureRemovesNoCopyBeforeItsReplacementIsComplete) {
  create_pool("aabbcc");
  evict(0, false);
  pb::ClusterMap previous = map;
  ASSERT_TRUE(apply_departure(2));
  for (size_t step = 0; step < 3 * spaces.size(); ++step) {
    for (int group = 0; group < map.groups_size(); ++group) {
      ASSERT_GE(count_live_copies(map, map.groups(group)),
                count_live_copies(previous, previous.groups(group)));
    }
    ASSERT_EQ(count_colocated_groups(map), 0);
    previous = map;
    promote_server(step % spaces.size());
  }
  EXPECT_EQ(count_memberships(map, 2), 0);
  EXPECT_TRUE(can_evict(2));
  EXPECT_FALSE(can_evict(4));
  EXPECT_FALSE(apply_departure(4));
  EXPECT_TRUE(apply_departure(2, ""));
  EXPECT_GT(count_memberships(map, 2), 0);
}

TEST_F(VoluntaryEviction, ADepartureDuringAMoveWithinAMachineKeepsTwoMachines) {
  create_pool("abbc");
  pb::Group& group = *map.mutable_groups(0);
  for (const int index : {0, 1}) {
    group.mutable_members(index)->set_server(index);
    group.set_home_servers(index, 2 * index);
  }
  ASSERT_TRUE(apply_departure(0));
  promote_server(2);
  EXPECT_NE(find_member(map.groups(0), 0), nullptr);
  EXPECT_EQ(count_colocated_groups(map), 0);
  promote_server(3);
  EXPECT_EQ(find_member(map.groups(0), 0), nullptr);
}

TEST_F(VoluntaryEviction, ADepartureNeedsRoomAndTwoOtherMachines) {
  create_pool("abbc");
  ASSERT_TRUE(apply_departure(0));
  spaces[1].needed_bytes = 100;
  EXPECT_TRUE(apply_departure(0));
  EXPECT_FALSE(is_departing(map.servers(0)));
  spaces[1].needed_bytes = 93;
  EXPECT_FALSE(apply_departure(0));
  spaces[1].needed_bytes = 10;
  evict(3, false);
  EXPECT_FALSE(apply_departure(0));
}

}  // namespace
}  // namespace flowdisk
