#include "placement/leave.h"

#include <gmock/gmock.h>

#include "placement/map_transitions.h"
#include "placement/merge.h"
#include "placement/pool_version.h"
#include "unit/placement/single_transitions.h"

namespace flowdisk {
namespace {

using testing::HasSubstr;

class Leaves : public testing::Test {
 protected:
  static constexpr uint32_t kTimeoutMs = 1000;

  /// Server `index` is on the machine `machines[index]`.
  void create_pool(std::string_view machines, uint32_t group_count = 96) {
    std::vector<ServerDescription> servers;
    for (const char machine : machines) {
      const size_t index = servers.size();
      servers.push_back(
          {fmt::format("server-{}", index), {fmt::format("{}:{}", machine, 7400 + index)}});
    }
    map = create_cluster_map(1, {.group_count = group_count}, servers).value();
    for (ServerId server = 0; server < servers.size(); ++server) {
      map = join_server(map, {server, 1, 1}).value();
    }
  }

  void start_leave_of(ServerId server) {
    ASSERT_EQ(get_refusal(server), "");
    map = change_membership(map, {.planned_restarts = {{server, kTimeoutMs}}});
  }

  std::string get_refusal(ServerId server) const {
    const Result<> checked = check_planned_restart(map, server, {});
    return checked ? "" : checked.error().message;
  }

  /// Counts the members that copy older data.
  int count_copying_members() const {
    int member_count = 0;
    for (const pb::Group& group : map.groups()) {
      for (const pb::Member& member : group.members()) {
        member_count += !is_full_copy(member) && !is_copy_deferred(group, member) ? 1 : 0;
      }
    }
    return member_count;
  }

  pb::ClusterMap map;
};

TEST_F(Leaves, TheServersOfAMachineLeaveInTurnWithoutARebuild) {
  // With two machines, the first substitutes are on the machine that leaves.
  for (const std::string_view machines : {"aaabbb", "aaabbbccc"}) {
    create_pool(machines);
    for (const ServerId server : {0, 1, 2}) {
      start_leave_of(server);
      EXPECT_EQ(count_copying_members(), 0) << machines;
      EXPECT_EQ(summarize_groups(map).unavailable_count, 0) << machines;
    }
  }
}

TEST_F(Leaves, SubstitutesAvoidTheMachineOfTheAbsentServer) {
  create_pool("aabbcc");
  const uint32_t group_count = count_memberships(map, 1);
  start_leave_of(0);
  EXPECT_EQ(count_memberships(map, 1), group_count);
}

TEST_F(Leaves, EachGroupKeepsACompleteCopyAndASecondServer) {
  create_pool("ab");
  EXPECT_THAT(get_refusal(0), HasSubstr("no second server"));
  create_pool("abcd");
  EXPECT_FALSE(check_planned_restart(map, 0, std::array{ServerId{1}}));
  start_leave_of(0);
  EXPECT_THAT(get_refusal(1), HasSubstr("no complete copy"));
}

TEST_F(Leaves, AtMostTwoMachinesOrATenthAreOut) {
  for (const auto& [machine_count, limit] : {std::pair(12, 2), std::pair(30, 3)}) {
    create_pool(std::string_view("abcdefghijklmnopqrstuvwxyz0123").substr(0, machine_count), 1);
    int leave_count = 0;
    ServerId server = machine_count - 1;
    for (; get_refusal(server).empty(); --server, ++leave_count) {
      start_leave_of(server);
    }
    EXPECT_EQ(leave_count, limit);
    EXPECT_THAT(get_refusal(server), HasSubstr("out by choice"));
  }
}

TEST_F(Leaves, ARestartCountsTheSharesOfServersOnTrialUpToAFifth) {
  create_pool("abcdefghijklmnopqrstuvwxyz0123", 1);
  for (ServerId server = 2; server < 13; ++server) {
    EXPECT_EQ(get_refusal(29), "") << server;
    map = change_membership(map, {.departures = {{server, "slow", kTimeoutMs, 2}}});
  }
  EXPECT_THAT(get_refusal(29), HasSubstr("out by choice"));
}

TEST_F(Leaves, SlowServersLeaveWhileTheOthersCarryTheReservedLoadAndAreTheMajority) {
  for (const auto& [reserved_load, limit] :
       {std::pair(0.0, 14), std::pair(18.9, 10), std::pair(24.6, 4), std::pair(30.0, 3)}) {
    create_pool("abcdefghijklmnopqrstuvwxyz0123");
    ServerId server = 0;
    for (; is_within_slow_leave_limit(map, server, 0, reserved_load); ++server) {
      map = change_membership(map, {.departures = {{server, "slow", kTimeoutMs, 0}}});
    }
    EXPECT_EQ(server, limit) << reserved_load;
  }
}

TEST_F(Leaves, AFailedServerCarriesNoReservedLoad) {
  create_pool("abcdefghij");
  map = change_membership(map, {.departures = {{0, "slow", kTimeoutMs}, {1, "slow", kTimeoutMs}}});
  EXPECT_TRUE(is_within_slow_leave_limit(map, 2, 0, 6.1));
  map = evict_servers(map, std::array{Eviction{9}});
  EXPECT_FALSE(is_within_slow_leave_limit(map, 2, 1, 6.1));
  EXPECT_TRUE(is_within_slow_leave_limit(map, 2, 2, 6.1));
}

TEST_F(Leaves, RequireAFinalizedUpgrade) {
  create_pool("abc");
  map.set_pool_version(kThirdPoolVersion);
  EXPECT_THAT(get_refusal(0), HasSubstr("upgrade finalize"));
}

TEST_F(Leaves, EndWithTheTimeoutADrainOrAReturn) {
  create_pool("abcd");
  const int group_count = static_cast<int>(count_memberships(map, 0));
  start_leave_of(0);
  const pb::ClusterMap leave_map = change_membership(map, {.leave_times = {{0, kTimeoutMs - 1}}});
  map = leave_map;
  EXPECT_EQ(count_copying_members(), 0);
  for (const pb::ClusterMap& next :
       {change_membership(leave_map, {.leave_times = {{0, kTimeoutMs}}}),
        drain_server(leave_map, "server-0").value(), join_server(leave_map, {0, 1, 2}).value()}) {
    map = next;
    EXPECT_GE(count_copying_members(), group_count);
    EXPECT_TRUE(std::ranges::none_of(map.groups(), &pb::Group::has_absent_server));
  }
}

TEST_F(Leaves, AReturnRelievesTheSubstitutesWhichStayHolders) {
  create_pool("abcd");
  start_leave_of(0);
  const pb::ClusterMap leave_map = map;
  map = join_server(map, {0, 1, 2}).value();
  for (int index = 0; index < map.groups_size(); ++index) {
    EXPECT_EQ(map.groups(index).members_size(), 2);
    for (const pb::Member& member : leave_map.groups(index).members()) {
      EXPECT_TRUE(is_holder(map.groups(index), member.server()));
    }
  }
  map = evict_servers(map, std::array{Eviction{1}});
  for (const pb::Group& group : map.groups()) {
    EXPECT_TRUE(has_live_data(map, group) || can_start_merge(map, group));
  }
}

TEST_F(Leaves, AFailureEndsTheLeaveOfItsGroupsOnly) {
  create_pool("abcdef");
  start_leave_of(0);
  const pb::ClusterMap previous = map;
  map = evict_servers(map, std::array{Eviction{1}});
  for (int index = 0; index < map.groups_size(); ++index) {
    const pb::Group& group = previous.groups(index);
    EXPECT_EQ(map.groups(index).has_absent_server(),
              is_home_server(group, 0) && find_member(group, 1) == nullptr);
  }
}

TEST_F(Leaves, ASlowServerReturnsAndLeavesByQuartersWithoutARebuild) {
  create_pool("abcdef");
  const uint32_t group_count = count_memberships(map, 0);
  map = evict_servers(map, std::array{Eviction{0, "slow", /*is_voluntary=*/true, kTimeoutMs}});
  map = join_server(map, {.server = 0, .store_id = 1, .incarnation = 1, .served_quarters = 0})
            .value();
  for (const uint32_t quarters : {1, 3, 2, 0, 2}) {
    map = change_membership(map, {.departures = {{0, "slow", kTimeoutMs, quarters}}});
    EXPECT_EQ(count_memberships(map, 0), group_count * quarters / kAllQuarters);
    EXPECT_EQ(count_copying_members(), count_memberships(map, 0));
  }
  std::vector<Promotion> promotions;
  for (GroupId index = 0; std::cmp_less(index, map.groups_size()); ++index) {
    promotions.push_back({index, map.groups(static_cast<int>(index)).epoch()});
  }
  map = promote_members(map, 0, promotions);
  EXPECT_EQ(count_copying_members(), 0);
  EXPECT_EQ(summarize_groups(map).degraded_count, group_count / 2);
  EXPECT_EQ(std::ranges::count_if(map.groups(), &pb::Group::has_absent_server), group_count / 2);
}

}  // namespace
}  // namespace flowdisk
