#include "placement/machines.h"

#include <gmock/gmock.h>

#include "placement/copy_separation.h"
#include "placement/home_assignment.h"
#include "placement/map_transitions.h"
#include "unit/placement/single_transitions.h"

namespace flowdisk {
namespace {

using testing::ElementsAre;

/// Server `index` is on `hosts[index]`.
pb::ClusterMap create_map(const std::vector<std::string>& hosts, const std::string& domain = "") {
  std::vector<ServerDescription> servers;
  for (const std::string& host : hosts) {
    const size_t index = servers.size();
    servers.push_back(
        {fmt::format("server-{}", index), {fmt::format("{}:{}", host, 7400 + index)}, domain});
  }
  return create_cluster_map(1, {}, servers).value();
}

/// Returns the placement of release 0.1.0, to which each server was a machine.
pb::ClusterMap create_unseparated_map(const std::vector<std::string>& hosts) {
  std::vector<std::string> distinct_hosts(hosts.size());
  std::ranges::generate(distinct_hosts, [index = 0]() mutable { return std::to_string(index++); });
  pb::ClusterMap map = create_map(distinct_hosts);
  *map.mutable_servers() = create_map(hosts).servers();
  return map;
}

pb::ClusterMap complete_moves(pb::ClusterMap map) {
  for (int server = 0; server < map.servers_size(); ++server) {
    std::vector<Promotion> promotions;
    for (int group = 0; group < map.groups_size(); ++group) {
      if (const pb::Member* member = find_member(map.groups(group), server);
          member != nullptr && !is_full_copy(*member)) {
        promotions.push_back({static_cast<GroupId>(group), map.groups(group).epoch()});
      }
    }
    map = promote_members(map, server, promotions);
  }
  return map;
}

pb::ClusterMap add_running_server(const pb::ClusterMap& map, const ServerDescription& server) {
  const JoinRequest request{
      .server = static_cast<ServerId>(map.servers_size()), .store_id = 1, .incarnation = 1};
  return complete_moves(join_server(add_server(map, server).value(), request).value());
}

/// Ignores failure domains.
uint32_t count_colocated_groups_by_machine(pb::ClusterMap map) {
  for (pb::ServerEntry& entry : *map.mutable_servers()) {
    entry.clear_failure_domain();
  }
  return count_colocated_groups(map);
}

TEST(Machines, AreTheServersWithAnAddressHostInCommon) {
  const pb::ClusterMap map = create_cluster_map(1, {},
                                                {{"a", {"Store1.:1"}},
                                                 {"b", {"[fd00::1]:1"}},
                                                 {"c", {"10.2.0.1:1"}},
                                                 {"d", {"store1:2", "10.2.0.1:2"}},
                                                 {"e", {"[fd00::2]:1"}},
                                                 {"f", {"[fd00::1]:2"}}})
                                 .value();
  EXPECT_THAT(list_machines(map),
              ElementsAre(ElementsAre(0, 3, 2), ElementsAre(1, 5), ElementsAre(4)));
}

TEST(Machines, HoldOneCopyThroughEveryTransition) {
  for (const std::string domain : {"", "rack"}) {
    pb::ClusterMap map = create_map({"a", "a", "a", "b", "b", "b", "c", "c", "c"}, domain);
    for (ServerId server = 0; server < 9; ++server) {
      EXPECT_NEAR(count_memberships(map, server), 2.0 * map.groups_size() / 9, 1);
    }
    EXPECT_EQ(count_colocated_groups_by_machine(map), 0);
    map = add_running_server(map, {"added", {"a:1"}, domain});
    EXPECT_EQ(count_colocated_groups_by_machine(map), 0);
    map = complete_moves(drain_server(map, "server-3").value());
    EXPECT_EQ(count_colocated_groups_by_machine(map), 0);
    map = evict_servers(map, std::array{Eviction{6}, Eviction{7}, Eviction{8}});
    EXPECT_EQ(summarize_groups(map).unavailable_count, 0);
    EXPECT_EQ(count_colocated_groups_by_machine(complete_moves(map)), 0);
  }
}

TEST(Machines, TheOnlyOneStillBalancesItsServers) {
  const pb::ClusterMap map = create_map({"a", "a", "a"});
  EXPECT_EQ(count_colocated_groups(map), map.groups_size());
  const pb::ClusterMap grown = add_running_server(map, {"added", {"a:1"}});
  EXPECT_NEAR(count_memberships(grown, 3), map.groups_size() / 2.0, 1);
  EXPECT_FALSE(separate_copies(grown, std::vector<ServerSpace>(4, {0, 1e9})));
}

TEST(CopySeparation, MovesOneCopyOfEachColocatedGroupAndKeepsTheLoadEven) {
  const pb::ClusterMap map = create_unseparated_map({"a", "a", "b", "b", "c", "c"});
  const std::vector<ServerSpace> spaces(6, {1e8, 1e9});
  ASSERT_GT(count_colocated_groups(map), 0);
  const pb::ClusterMap moving = separate_copies(map, spaces).value();
  EXPECT_EQ(summarize_groups(moving).moving_count, count_colocated_groups(map));
  EXPECT_EQ(summarize_groups(moving).degraded_count, 0);
  EXPECT_FALSE(separate_copies(moving, spaces));

  const pb::ClusterMap separated = complete_moves(moving);
  EXPECT_EQ(count_colocated_groups(separated), 0);
  for (ServerId server = 0; server < 6; ++server) {
    EXPECT_NEAR(count_memberships(separated, server), map.groups_size() / 3.0, 2);
  }
}

TEST(CopySeparation, StopsBeforeTheOtherMachineIsFull) {
  const pb::ClusterMap map = create_unseparated_map({"a", "a", "a", "b"});
  // Each server holds 240 groups, of 1 byte each.
  const pb::ClusterMap separated =
      complete_moves(separate_copies(map, std::vector<ServerSpace>(4, {240, 400})).value());
  EXPECT_EQ(count_memberships(separated, 3), 299);
  EXPECT_EQ(count_colocated_groups(separated), 480 - 299);
}

TEST(CopySeparation, WaitsForARebuild) {
  const pb::ClusterMap map = evict_servers(create_unseparated_map({"a", "a", "b", "b", "c", "c"}),
                                           std::array{Eviction{0}});
  EXPECT_FALSE(separate_copies(map, std::vector<ServerSpace>(6, {0, 1e9})));
}

}  // namespace
}  // namespace flowdisk
