#include "placement/space_balance.h"

#include <gtest/gtest.h>

#include "placement/group_reconciler.h"
#include "placement/machines.h"
#include "placement/map_transitions.h"
#include "placement/membership_change.h"
#include "simulation/open_bug.h"

namespace flowdisk {
namespace {

/// Server 1 has returned with a full store, and server 2 has replaced it in group 0.
class ReturnOfPartialCopy : public testing::Test {
 protected:
  ReturnOfPartialCopy() {
    map.mutable_groups(0)->mutable_members(1)->set_state(pb::Member::BACKFILLING);
    map.mutable_groups(0)->add_members()->set_server(2);
  }

  bool is_group_returned(double holder_capacity_bytes) const {
    const auto next =
        balance_space(map, {.server = 1, .group_bytes = {50, 50, 0}, .is_full = true},
                      {{100, 100, 100}, {100, 100, 101}, {100, holder_capacity_bytes, 109}});
    return next && is_home_server(next->groups(0), 2);
  }

  pb::ClusterMap map =
      create_cluster_map(1, {.group_count = 3}, {{"a", {"a:1"}}, {"b", {"b:1"}}, {"c", {"c:1"}}})
          .value();
};

TEST_F(ReturnOfPartialCopy, NeedsNoRoomOnAHolderThatIsComplete) {
  EXPECT_TRUE(is_group_returned(100));
}

TEST_F(ReturnOfPartialCopy, LeavesRoomForTheHoldersOwnGroups) {
  pb::Member& member = *map.mutable_groups(2)->mutable_members(0);
  ASSERT_EQ(member.server(), 2);
  member.set_state(pb::Member::BACKFILLING);
  EXPECT_FALSE(is_group_returned(100));
  EXPECT_TRUE(is_group_returned(150));
}

/// Server 0 is short of space, and only server 3 of the same machine has room.
class MoveWithinAMachine : public testing::Test {
 protected:
  MoveWithinAMachine() {
    for (const int slot : {0, 1}) {
      map.mutable_groups(0)->set_home_servers(slot, slot);
      map.mutable_groups(0)->mutable_members(slot)->set_server(slot);
    }
  }

  void start_move() {
    map = balance_space(map, {.server = 0, .group_bytes = {5}},
                        {{95, 100, 95}, {95, 100, 95}, {95, 100, 95}, {10, 100, 10}})
              .value();
    EXPECT_TRUE(is_home_server(map.groups(0), 3));
  }

  void evict_partner() { map = evict_servers(map, std::array{Eviction{1}}); }

  /// That of server 3 ends before any substitute's.
  void finish_copies() {
    for (const ServerId server : {3, 2}) {
      pb::ClusterMap next = advance_epoch(map);
      for (pb::Member& member : *next.mutable_groups(0)->mutable_members()) {
        member.set_state(member.server() == server ? pb::Member::COMPLETE : member.state());
      }
      reconcile_groups(map, next);
      map = next;
    }
    EXPECT_EQ(map.groups(0).members_size(), 2);
  }

  pb::ClusterMap map =
      create_cluster_map(1, {.group_count = 1},
                         {{"a1", {"a:1"}}, {"b", {"b:1"}}, {"c", {"c:1"}}, {"a2", {"a:2"}}})
          .value();
};

TEST_F(MoveWithinAMachine, KeepsTheSubstituteThatIsStillCopying) {
  evict_partner();
  start_move();
  finish_copies();
  EXPECT_EQ(count_colocated_groups(map), 0);
  EXPECT_EQ(find_member(map.groups(0), 0), nullptr);
}

TEST_F(MoveWithinAMachine, GetsASubstituteWhenThePartnerFails) {
  start_move();
  evict_partner();
  finish_copies();
  sim::expect_unless_open_bug("SPACE-40", count_colocated_groups(map), testing::Eq(0));
}

}  // namespace
}  // namespace flowdisk
