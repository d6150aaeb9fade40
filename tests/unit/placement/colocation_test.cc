#include <gtest/gtest.h>

#include "placement/machines.h"
#include "placement/map_transitions.h"
#include "unit/placement/single_transitions.h"

namespace flowdisk {
namespace {

constexpr ServerId kServerCount = 6;

pb::ClusterMap create_pool(uint32_t domain_count, uint64_t boot_id = 0) {
  std::vector<ServerDescription> servers(kServerCount);
  for (ServerId server = 0; server < kServerCount; ++server) {
    servers[server] = {fmt::format("server-{}", server),
                       {fmt::format("store{}:1", server)},
                       fmt::format("rack-{}", server % domain_count)};
  }
  pb::ClusterMap map = create_cluster_map(1, {}, servers).value();
  for (ServerId server = 0; server < kServerCount; ++server) {
    map = join_server(map, {.server = server, .store_id = 1, .incarnation = 1, .boot_id = boot_id})
              .value();
  }
  return map;
}

pb::ClusterMap finish_rebuild(pb::ClusterMap map) {
  for (ServerId server = 0; server < kServerCount; ++server) {
    std::vector<Promotion> promotions;
    for (const pb::Group& group : map.groups()) {
      promotions.push_back({static_cast<GroupId>(promotions.size()), group.epoch()});
    }
    map = promote_members(map, server, promotions);
  }
  return map;
}

TEST(Colocation, AServerThatReturnsKeepsTheSubstituteOfAnotherDomain) {
  for (ServerId returning = 1; returning < kServerCount; ++returning) {
    pb::ClusterMap map = create_pool(3);
    for (const ServerId server : {ServerId{0}, returning}) {
      map = finish_rebuild(evict_servers(map, std::array{Eviction{server, "test"}}));
    }
    map = finish_rebuild(join_server(map, {returning, 1, 1}).value());
    for (const pb::Group& group : map.groups()) {
      ASSERT_EQ(group.members_size(), 2);
      ASSERT_EQ(get_overlap(map, group.members(0).server(), group.members(1).server()),
                Overlap::kNone);
    }
  }
}

TEST(Colocation, IgnoresTheCaseAndTheSurroundingSpacesOfADomain) {
  pb::ClusterMap map = create_pool(kServerCount);
  map.mutable_servers(1)->set_failure_domain("rack-0 ");
  map.mutable_servers(2)->set_failure_domain("Rack-0");
  EXPECT_EQ(get_overlap(map, 0, 1), Overlap::kDomain);
  EXPECT_EQ(get_overlap(map, 2, 1), Overlap::kDomain);
  EXPECT_EQ(get_overlap(map, 0, 3), Overlap::kNone);
  EXPECT_GT(count_colocated_groups(map), 0);
}

TEST(Colocation, CountsASharedDomainAndASharedKernel) {
  EXPECT_EQ(count_colocated_groups(create_pool(3)), 0);
  EXPECT_EQ(count_colocated_groups(create_pool(1)), 480);
  EXPECT_EQ(count_colocated_groups(create_pool(3, /*boot_id=*/7)), 480);
}

}  // namespace
}  // namespace flowdisk
