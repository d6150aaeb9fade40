#include <gmock/gmock.h>

#include <ranges>

#include "placement/machines.h"
#include "unit/failure_detection/planner_pool.h"

namespace flowdisk {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class EvictionChoice : public testing::Test, protected PlannerPool {
 protected:
  EvictionChoice() : PlannerPool({0, 1, 2, 3, 4}) {}

  void move_to_machine(ServerId server, int machine) {
    map.mutable_servers(server)->set_addresses(
        0, fmt::format("machine-{}:{}", machine, 7400 + server));
  }
  void break_links(const std::vector<ServerId>& reporters, const std::vector<ServerId>& neighbors) {
    for (const ServerId reporter : reporters) {
      for (const ServerId neighbor : neighbors) {
        break_link(reporter, neighbor);
      }
    }
  }
  pb::DeviceFault& set_device_fault(ServerId server, bool is_stuck) {
    pb::DeviceFault& fault = *get_report(server).mutable_device_fault();
    fault.set_problem("timeout");
    fault.set_is_stuck(is_stuck);
    return fault;
  }
  /// The first copy of every group goes to server 1.
  void assign_second_copies(const std::vector<ServerId>& servers) {
    for (size_t index = 0; pb::Group & group : *map.mutable_groups()) {
      group.mutable_members(0)->set_server(1);
      group.mutable_members(1)->set_server(servers[index++ % servers.size()]);
    }
  }
  std::vector<ServerId> list_evicted_servers(
      bool is_settled = false, const std::vector<ServerId>& remote_servers = {}) const {
    return list_servers(plan_change(is_settled, remote_servers).evictions);
  }
};

TEST_F(EvictionChoice, ASilentServerNeedsAMajorityOfTheResponsiveOnes) {
  break_links({0, 2}, {1});
  EXPECT_THAT(list_evicted_servers(), IsEmpty());
  break_link(3, 1);
  EXPECT_THAT(list_evicted_servers(), ElementsAre(1));
}

TEST_F(EvictionChoice, AnUnsharedSuspicionSufficesOnceTheReportsHaveSettled) {
  break_link(0, 1);
  EXPECT_THAT(list_evicted_servers(), IsEmpty());
  EXPECT_THAT(list_evicted_servers(true), ElementsAre(1));
}

TEST_F(EvictionChoice, VotesFromAnotherTreeDoNotEvictAtOnce) {
  break_links({0, 2, 3}, {1});
  EXPECT_THAT(list_evicted_servers(false, {2, 3}), IsEmpty());
}

TEST_F(EvictionChoice, AReportAboutAnEarlierMembershipIsIgnored) {
  break_links({0, 2, 3}, {1});
  map.mutable_servers(1)->set_eviction_count(1);
  EXPECT_THAT(list_evicted_servers(true), IsEmpty());
}

TEST_F(EvictionChoice, AServerThatReachesNoOtherEvictsItselfIfItIsStillReached) {
  break_links({0}, {1, 2, 3, 4});
  EXPECT_THAT(list_evicted_servers(true), ElementsAre(1, 2, 3, 4));
  for (pb::BrokenLink& link : *get_report(0).mutable_broken_links()) {
    link.set_sends_heartbeats(true);
  }
  EXPECT_THAT(list_evicted_servers(true), ElementsAre(0));
}

TEST_F(EvictionChoice, AServerThatReachesAMinorityEvictsItselfIfItIsStillReached) {
  break_links({0}, {1, 2, 3});
  EXPECT_THAT(list_evicted_servers(true), ElementsAre(1, 2, 3));
  get_report(0).mutable_broken_links(1)->set_sends_heartbeats(true);
  // Servers 1 and 3 show no sign of running. If they ran, they would report their link to server 0.
  EXPECT_THAT(list_evicted_servers(true), ElementsAre(0, 1, 3));
  break_links({1, 3}, {0});
  EXPECT_THAT(list_evicted_servers(true), ElementsAre(0));
  reports.clear();
  for (const ServerId neighbor : {1, 2, 3}) {
    break_link(0, neighbor).set_sends_heartbeats(true);
  }
  EXPECT_THAT(list_evicted_servers(true), ElementsAre(0));
}

TEST_F(EvictionChoice, AMinorityEvictsTheOthersAfterSettlingUnlessItsConnectedHostsAreSilent) {
  break_links({0, 4}, {1, 2, 3});
  for (const auto& [connected_count, reached_count] : {std::pair(4, 3), {4, 2}, {0, 0}}) {
    for (const ServerId server : {0, 4}) {
      set_host_counts(server, connected_count, reached_count);
    }
    EXPECT_THAT(list_evicted_servers(), IsEmpty());
    EXPECT_THAT(list_evicted_servers(true), ElementsAre(1, 2, 3));
  }
  for (const ServerId server : {0, 4}) {
    set_host_counts(server, 4, 0);
  }
  EXPECT_THAT(list_evicted_servers(true), IsEmpty());
}

TEST_F(EvictionChoice, ADeviceProblemCountsUnlessAllDevicesAreLateOrMostHaveOne) {
  set_device_fault(1, true);
  set_device_fault(2, true);
  EXPECT_THAT(list_evicted_servers(), ElementsAre(1, 2));
  for (const ServerId server : {0, 3, 4}) {
    get_report(server).set_is_device_late(true);
  }
  EXPECT_THAT(list_evicted_servers(), IsEmpty());
  get_report(0).set_is_device_late(false);
  EXPECT_THAT(list_evicted_servers(), ElementsAre(1, 2));
  set_device_fault(3, true);
  EXPECT_THAT(list_evicted_servers(), IsEmpty());
}

TEST_F(EvictionChoice, TheServersOfAMachineShareOneVote) {
  move_to_machine(1, 0);
  move_to_machine(2, 0);
  break_links({0, 1, 2}, {3, 4});
  for (const ServerId server : {0, 1, 2}) {
    set_host_counts(server, 4, 4);
  }
  EXPECT_THAT(list_evicted_servers(), IsEmpty());
  reports.clear();
  break_links({3, 4}, {0, 1, 2});
  for (const ServerId server : {3, 4}) {
    set_host_counts(server, 4, 4);
  }
  EXPECT_THAT(list_evicted_servers(), ElementsAre(0, 1, 2));
}

TEST_F(EvictionChoice, TheStuckDevicesOfOneLargeMachineAreAMinority) {
  for (const ServerId server : {1, 2, 3}) {
    move_to_machine(server, 1);
    set_device_fault(server, true);
  }
  EXPECT_THAT(list_evicted_servers(), ElementsAre(1, 2, 3));
}

TEST_F(EvictionChoice, OnlyAStuckServerIsEvictedWithALastCopy) {
  apply_change({.evictions = {{4}}});
  set_device_fault(1, false);
  EXPECT_THAT(list_evicted_servers(), IsEmpty());
  set_device_fault(1, true);
  EXPECT_THAT(list_evicted_servers(), ElementsAre(1));
}

TEST_F(EvictionChoice, AServerOnStandbyReplacesAFaultyLastCopy) {
  apply_change({.evictions = {{4}}});
  set_device_fault(1, false);
  offer_join(4, pb::JoinOffer::STANDBY);
  const MembershipChange change = plan_change(false);
  EXPECT_THAT(list_servers(change.evictions), ElementsAre(1));
  EXPECT_THAT(list_servers(change.joins), ElementsAre(4));
}

TEST_F(EvictionChoice, AMinorityWithACopyOfEveryGroupIsEvictedAtOnceOnlyWithMostHosts) {
  break_links({0, 1, 2}, {3, 4});
  EXPECT_THAT(list_evicted_servers(), ElementsAre(3, 4));
  assign_second_copies({3, 4});
  for (const uint32_t reached_count : {0, 2, 3}) {
    for (const ServerId server : {0, 1, 2}) {
      set_host_counts(server, 4, reached_count);
    }
    EXPECT_EQ(list_evicted_servers().size(), reached_count == 3 ? 2 : 0);
    EXPECT_EQ(list_evicted_servers(true).size(), reached_count > 0 ? 2 : 0);
  }
}

TEST_F(EvictionChoice, StuckDevicesWithHalfOfTheVotesAreEvictedIfOtherServersHaveEveryGroup) {
  assign_second_copies({0, 4});
  for (const ServerId server : {1, 2, 3}) {
    set_device_fault(server, true);
  }
  EXPECT_THAT(list_evicted_servers(), IsEmpty());
  for (const ServerId server : {1, 2, 3}) {
    set_device_fault(server, true).set_is_lasting(true);
  }
  EXPECT_THAT(list_evicted_servers(), ElementsAre(1, 2, 3));
  set_device_fault(0, false);
  EXPECT_THAT(list_evicted_servers(), IsEmpty());
}

TEST(MembershipPlanner, BothSidesOfAPartitionKeepTheOneWithMoreHosts) {
  for (const ServerId first_winner : {0, 2}) {
    PlannerPool pool({0, 0, 1, 1});
    for (ServerId server = 0; server < 4; ++server) {
      for (const ServerId neighbor : {server ^ 2, server ^ 3}) {
        pool.break_link(server, neighbor, pb::BrokenLink::DROPS_LARGE_PACKETS);
      }
      pool.set_host_counts(server, 3, (server & 2) == first_winner ? 3 : 2);
    }
    for (const std::vector<ServerId>& remote_servers : {std::vector<ServerId>{0, 1}, {2, 3}}) {
      EXPECT_THAT(list_servers(pool.plan_change(true, remote_servers).evictions),
                  ElementsAre(2 - first_winner, 3 - first_winner));
    }
  }
}

// The other machine reports only 3.5 s after the last heartbeat that it has received.
TEST(MembershipPlanner, HostsTellAMachineThatAcceptsNoConnectionFromOneThatOpensNone) {
  for (const bool is_reached_by_hosts : {false, true}) {
    PlannerPool pool({0, 0, 1, 1});
    for (const ServerId reporter : {2, 3}) {
      for (const ServerId neighbor : {0, 1}) {
        pb::BrokenLink& link = pool.break_link(reporter, neighbor);
        link.set_sends_heartbeats(true);
        link.set_is_reached_by_hosts(is_reached_by_hosts);
      }
      pool.set_host_counts(reporter, 2, 2);
    }
    const ServerId first = is_reached_by_hosts ? 2 : 0;
    EXPECT_THAT(list_servers(pool.plan_change(true).evictions), ElementsAre(first, first + 1));
  }
}

TEST(MembershipPlanner, AMachineOnStandbyJoinsBeforeAGroupHasBothMembersOnOneMachine) {
  PlannerPool pool({0, 0, 1, 1, 2, 2});
  pool.apply_change({.evictions = {{0}, {1}}});
  for (const ServerId server : {0, 1}) {
    pool.offer_join(server, pb::JoinOffer::STANDBY);
  }
  EXPECT_TRUE(pool.plan_change(true).is_empty());
  for (const ServerId reporter : {4, 5}) {
    pool.break_link(reporter, 2);
    pool.break_link(reporter, 3);
    pool.set_host_counts(reporter, 1, 1);
  }
  pool.apply_change(pool.plan_change(false));
  EXPECT_FALSE(pool.map.servers(2).is_up());
  EXPECT_EQ(count_groups_on_one_machine(pool.map), 0);
}

TEST(MembershipPlanner, RestartsShareOneMapAndALateOfferIsIgnored) {
  PlannerPool pool({0, 1, 2});
  for (const ServerId server : {0, 1, 2}) {
    pool.offer_join(server, pb::JoinOffer::DUE);
    pool.get_report(server).set_incarnation(2);
  }
  const MembershipChange change = pool.plan_change(false);
  EXPECT_THAT(list_servers(change.joins), ElementsAre(0, 1, 2));
  pool.map = change_membership(pool.map, change);
  EXPECT_TRUE(pool.plan_change(false).is_empty());
  // An earlier process would depose the one that has joined.
  pool.get_report(0).set_incarnation(3);
  EXPECT_TRUE(pool.plan_change(false).is_empty());
}

TEST(MembershipPlanner, OfTwoStaleStoresOfAGroupOnlyOneJoins) {
  PlannerPool pool({0, 1});
  for (const ServerId server : {0, 1}) {
    pool.offer_join(server, pb::JoinOffer::DUE).set_store_id(2);
    pool.get_report(server).set_incarnation(2);
  }
  pool.map = change_membership(pool.map, pool.plan_change(false));
  EXPECT_EQ(pool.map.servers(0).store_id(), 2);
  EXPECT_EQ(pool.map.servers(1).store_id(), 1);
  EXPECT_TRUE(pool.plan_change(false).is_empty());
}

TEST(MembershipPlanner, PromotesOneMemberOfAGroupAndOnlyInItsRevision) {
  PlannerPool pool({0, 1}, 1);
  pool.apply_change({.joins = {{0, 1, 2}, {1, 1, 2}}});
  for (const ServerId server : {0, 1}) {
    pb::PromotionRequest& request = *pool.get_report(server).add_promotions();
    request.set_revision(pool.map.groups(0).revision());
    pool.get_report(server).mutable_position()->set_sequence(7);
  }
  pool.map = change_membership(pool.map, pool.plan_change(false));
  EXPECT_EQ(count_live_copies(pool.map, pool.map.groups(0)), 1);
  EXPECT_EQ(pool.map.servers(0).durable_position(), 7);
  EXPECT_TRUE(pool.plan_change(false).is_empty());
}

TEST(MembershipPlanner, ACandidateThatReachesNobodyEvictsNobody) {
  PlannerPool pool({0, 1, 2});
  pool.apply_change({.evictions = {{0}}});
  pool.offer_join(0, pb::JoinOffer::DUE);
  pool.break_link(0, 1);
  pool.break_link(0, 2);
  EXPECT_TRUE(pool.plan_change(true).is_empty());
  pool.offer_join(0, pb::JoinOffer::OVERDUE);
  EXPECT_THAT(pool.plan_change(true).evictions, IsEmpty());
}

/// Twenty machines, of which servers 0 to 6 ask to leave all of their groups.
class LeaveLimit : public testing::Test {
 protected:
  static constexpr ServerId kSlowServerCount = 7;

  LeaveLimit() {
    for (ServerId server = 0; server < kSlowServerCount; ++server) {
      pool.get_report(server).set_slowness("slow");
      pool.get_report(server).set_leave_timeout_ms(60'000);
    }
  }

  std::vector<uint32_t> commit_and_list_quarters() {
    pool.map = change_membership(pool.map, pool.plan_change(true));
    std::vector<uint32_t> quarters;
    for (const pb::ServerEntry& entry : pool.map.servers() | std::views::take(kSlowServerCount)) {
      quarters.push_back(count_served_quarters(entry));
    }
    return quarters;
  }

  PlannerPool pool{{0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16, 17, 18, 19}, 320};
};

TEST_F(LeaveLimit, OneMapGrantsAllRequestsAndKeepsACompleteCopyAndASecondMachine) {
  EXPECT_THAT(commit_and_list_quarters(), testing::Each(0));
  for (const pb::Group& group : pool.map.groups()) {
    ASSERT_EQ(group.members_size(), 2);
    EXPECT_GE(count_live_copies(pool.map, group), 1);
    for (const pb::Member& member : group.members()) {
      EXPECT_TRUE(pool.map.servers(static_cast<int>(member.server())).is_up());
      EXPECT_TRUE(is_full_copy(member) ||
                  (member.server() >= kSlowServerCount && is_copy_deferred(group, member)));
    }
  }
}

TEST_F(LeaveLimit, TheRequestsOfOneMapTogetherLeaveTheCapacityForTheReservedLoad) {
  pool.reserved_load = 14.7;
  EXPECT_THAT(commit_and_list_quarters(), ElementsAre(0, 0, 0, 0, 2, 4, 4));
  EXPECT_TRUE(pool.plan_change(true).is_empty());
}

TEST_F(LeaveLimit, ASlowServerLeavesAsManyGroupsAsAReturnHasFreed) {
  pool.reserved_load = 14.7;
  commit_and_list_quarters();
  pool.reports.erase(4);
  pool.map = change_membership(pool.map, {.departures = {{4, ""}}});
  EXPECT_THAT(commit_and_list_quarters(), ElementsAre(0, 0, 0, 0, 4, 2, 4));
}

}  // namespace
}  // namespace flowdisk
