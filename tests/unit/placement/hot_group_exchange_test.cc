#include "placement/hot_group_exchange.h"

#include <gmock/gmock.h>

namespace flowdisk {
namespace {

using testing::UnorderedElementsAre;

/// Group 0 is hot and on servers 0 and 1. Group 1 is cold and on servers 2 and 3.
class HotGroupExchange : public testing::Test {
 protected:
  HotGroupExchange() {
    for (ServerId server = 0; server < 4; ++server) {
      map.add_servers()->set_is_up(true);
      pb::Group& group = server % 2 == 0 ? *map.add_groups() : *map.mutable_groups()->rbegin();
      group.add_home_servers(server);
      group.add_members()->set_server(server);
    }
  }

  std::optional<pb::ClusterMap> exchange_groups(double hot_rate = 200) const {
    return exchange_hot_groups(map, 0, {{0, hot_rate}}, loads);
  }

  pb::ClusterMap map;
  std::vector<ServerWriteLoad> loads{
      {950, 1000}, {300, 1000}, {600, 1000, {1}}, {500, 1000, {99, 1}}};
};

TEST_F(HotGroupExchange, ExchangesWithTheLeastLoadedServerAndKeepsBothCopies) {
  map = exchange_groups().value();
  EXPECT_THAT(map.groups(0).home_servers(), UnorderedElementsAre(3, 1));
  EXPECT_THAT(map.groups(1).home_servers(), UnorderedElementsAre(2, 0));
  EXPECT_EQ(summarize_groups(map).moving_count, 2);
  EXPECT_EQ(summarize_groups(map).degraded_count, 0);
  EXPECT_FALSE(exchange_groups());
}

TEST_F(HotGroupExchange, DoesNotMoveTheOverloadToAnotherServer) {
  EXPECT_FALSE(exchange_groups(450));
}

TEST_F(HotGroupExchange, KeepsCopiesInDifferentFailureDomains) {
  map.mutable_servers(1)->set_failure_domain("rack");
  map.mutable_servers(3)->set_failure_domain("rack");
  EXPECT_THAT(exchange_groups().value().groups(0).home_servers(), UnorderedElementsAre(2, 1));
}

TEST_F(HotGroupExchange, WaitsWhileAGroupIsDegraded) {
  map.mutable_servers(2)->set_is_up(false);
  EXPECT_FALSE(exchange_groups());
}

}  // namespace
}  // namespace flowdisk
