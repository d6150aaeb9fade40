#include "placement/space_balance.h"

#include <gtest/gtest.h>

#include "placement/group_reconciler.h"
#include "placement/machines.h"
#include "placement/map_transitions.h"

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

TEST(SpaceBalance, AMoveWithinAMachineKeepsTheSubstituteThatIsStillCopying) {
  pb::ClusterMap map =
      create_cluster_map(1, {.group_count = 1},
                         {{"a1", {"a:1"}}, {"b", {"b:1"}}, {"c", {"c:1"}}, {"a2", {"a:2"}}})
          .value();
  pb::Group& group = *map.mutable_groups(0);
  group.set_home_servers(0, 0);
  group.set_home_servers(1, 1);
  group.mutable_members(0)->set_server(0);
  group.mutable_members(1)->set_server(2);
  group.mutable_members(1)->set_state(pb::Member::BACKFILLING);
  map.mutable_servers(1)->set_is_up(false);
  map = balance_space(map, {.server = 0, .group_bytes = {5}},
                      {{95, 100, 95}, {}, {95, 100, 95}, {10, 100, 10}})
            .value();
  ASSERT_TRUE(is_home_server(map.groups(0), 3));

  for (const ServerId server : {3, 2}) {
    pb::ClusterMap next = advance_epoch(map);
    for (pb::Member& member : *next.mutable_groups(0)->mutable_members()) {
      member.set_state(member.server() == server ? pb::Member::COMPLETE : member.state());
    }
    reconcile_groups(map, next);
    map = next;
  }
  EXPECT_EQ(count_colocated_groups(map), 0);
  EXPECT_EQ(map.groups(0).members_size(), 2);
  EXPECT_EQ(find_member(map.groups(0), 0), nullptr);
}

}  // namespace
}  // namespace flowdisk
