#include "placement/unchecked_store.h"

#include <gmock/gmock.h>

#include <array>

#include "placement/map_transitions.h"
#include "unit/placement/single_transitions.h"

namespace flowdisk {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

/// One group with the home servers 0 and 1. Server 1 has restarted while server 0 was evicted, and
/// a substitute has copied its store.
class UncheckedStore : public testing::Test {
 protected:
  UncheckedStore() {
    std::vector<ServerDescription> servers(4);
    for (ServerId server = 0; server < servers.size(); ++server) {
      servers[server] = {fmt::format("server-{}", server), {fmt::format("host-{}:7400", server)}};
    }
    map = create_cluster_map(1, {.group_count = 1}, servers).value();
    for (ServerId server = 0; server < servers.size(); ++server) {
      map = join_server(map, {server, 1, 1}).value();
    }
    map = change_membership(map, {.joins = {{1, 1, 2}}, .evictions = {{.server = 0}}});
    promote_all_members();
  }

  const pb::Group& get_group() const { return map.groups(0); }

  void promote_all_members() {
    MembershipChange change;
    for (const pb::Member& member : get_group().members()) {
      change.promotions.push_back({member.server(), 0});
    }
    map = change_membership(map, change);
  }

  pb::ClusterMap map;
};

TEST_F(UncheckedStore, ListsThePartnerUntilItsPromotion) {
  EXPECT_THAT(get_group().uncompared_servers(), ElementsAre(0));
  map = join_server(map, {0, 1, 2}).value();
  EXPECT_TRUE(may_read_unchecked_store(get_group()));
  promote_all_members();
  EXPECT_TRUE(are_all_copies_compared(map));
  EXPECT_FALSE(get_group().needs_tombstones());
}

TEST_F(UncheckedStore, WaitsForTheOfferOfARunningServerThatIsNoMember) {
  map = drain_server(map, "server-0").value();
  promote_all_members();
  map = join_server(map, {0, 1, 2}).value();
  ASSERT_EQ(count_memberships(map, 0), 0);
  EXPECT_TRUE(get_group().needs_tombstones());
  EXPECT_FALSE(remove_server(map, "server-0"));
  map = record_offers(map, 0, std::array<GroupId, 1>{0});
  EXPECT_FALSE(get_group().needs_tombstones());
  EXPECT_TRUE(remove_server(map, "server-0"));
}

TEST_F(UncheckedStore, ForgetsARemovedServer) {
  map = remove_server(map, "server-0").value();
  EXPECT_THAT(get_group().uncompared_servers(), IsEmpty());
}

}  // namespace
}  // namespace flowdisk
