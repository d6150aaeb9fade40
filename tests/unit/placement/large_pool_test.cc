#include <gmock/gmock.h>

#include "placement/group_sets.h"
#include "placement/machines.h"
#include "placement/map_delta.h"
#include "placement/map_transitions.h"
#include "placement/neighborhood.h"
#include "placement/pool_version.h"
#include "placement/proposal_order.h"
#include "placement/server_weights.h"

namespace flowdisk {
namespace {

constexpr ServerId kDriveCount = 12;

ServerDescription describe_drive(ServerId server) {
  const ServerId machine = server / kDriveCount;
  const ServerId drive = server % kDriveCount;
  return {fmt::format("store-{:02}-{}", machine, drive),
          {fmt::format("10.1.0.{}:{}", machine, 7500 + drive),
           fmt::format("10.2.0.{}:{}", machine, 7500 + drive)}};
}

pb::ClusterMap create_pool(ServerId machine_count) {
  std::vector<ServerDescription> servers;
  servers.reserve(size_t{machine_count} * kDriveCount);
  for (ServerId server = 0; server < machine_count * kDriveCount; ++server) {
    servers.push_back(describe_drive(server));
  }
  return create_cluster_map(1, {}, servers).value();
}

/// Returns the lowest and highest number of memberships in `set` among the servers that are up.
std::pair<int, int> measure_spread(const pb::ClusterMap& map, GroupSet set, bool counts_homes) {
  std::map<ServerId, int> counts;
  for (const GroupId group : set.list_groups()) {
    for (ServerId server = 0; std::cmp_less(server, map.servers_size()); ++server) {
      if (map.servers(server).is_up()) {
        counts[server] += counts_homes ? is_home_server(map.groups(group), server)
                                       : find_member(map.groups(group), server) != nullptr;
      }
    }
  }
  const auto [lowest, highest] = std::ranges::minmax(std::views::values(counts));
  return {lowest, highest};
}

int count_neighbors(const pb::ClusterMap& map, ServerId server) {
  const Neighborhood neighborhood(map);
  return static_cast<int>(std::ranges::count_if(
      std::views::iota(0, map.servers_size()),
      [&](ServerId other) { return neighborhood.are_neighbors(server, other); }));
}

TEST(LargePool, SpreadsTheGroupsOfALostMachine) {
  const pb::ClusterMap map = create_pool(16);
  ASSERT_EQ(map.groups_size(), 3072);
  EXPECT_EQ(measure_spread(map, get_group_set(map, 0), false), std::pair(32, 32));
  std::vector<Eviction> evictions;
  evictions.reserve(kDriveCount);
  for (ServerId server = 0; server < kDriveCount; ++server) {
    evictions.push_back({server, "test"});
  }
  const pb::ClusterMap next = evict_servers(map, evictions);
  EXPECT_EQ(summarize_groups(next).unavailable_count, 0);
  EXPECT_EQ(measure_spread(next, get_group_set(map, 0), false), std::pair(34, 35));
  RecordProperty("map_bytes", static_cast<int>(map.ByteSizeLong()));
}

TEST(LargePool, HasFewNeighborsOnlyAfterTheUpgrade) {
  pb::ClusterMap map = create_pool(16);
  for (ServerId server = 0; server < 16 * kDriveCount; ++server) {
    EXPECT_LE(count_neighbors(map, server), 36);
  }
  map.set_pool_version(kSecondPoolVersion);
  EXPECT_EQ(count_neighbors(map, 0), 191);
}

TEST(LargePool, FewServersProposeTheEvictionOfAMachineAtFirst) {
  const pb::ClusterMap map = create_pool(16);
  const Neighborhood neighborhood(map);
  std::map<ServerId, Duration> first_delays;
  for (ServerId suspect = 0; suspect < kDriveCount; ++suspect) {
    std::vector<Duration> delays;
    for (ServerId observer = kDriveCount; observer < 16 * kDriveCount; ++observer) {
      if (neighborhood.are_neighbors(observer, suspect)) {
        delays.push_back(compute_proposal_delay(map, neighborhood, observer, suspect));
        Duration& first = first_delays.emplace(observer, delays.back()).first->second;
        first = std::min(first, delays.back());
      }
    }
    EXPECT_EQ(std::ranges::min(delays), 0s);
    EXPECT_LT(std::ranges::max(delays), 3500ms);
  }
  EXPECT_EQ(first_delays.size(), 180);
  EXPECT_LE(std::ranges::count(std::views::values(first_delays), 0s), kDriveCount);
  EXPECT_LE(std::ranges::count_if(std::views::values(first_delays),
                                  [](Duration delay) { return delay < 1s; }),
            4 * kDriveCount);
}

TEST(LargePool, GrowsItsGroupCountWithItsServers) {
  pb::ClusterMap map = create_pool(3);
  std::vector<uint32_t> counts;
  for (ServerId server = 3 * kDriveCount; server < 8 * kDriveCount; ++server) {
    const pb::ClusterMap previous = map;
    map = add_server(map, describe_drive(server)).value();
    EXPECT_FALSE(add_group_set(map, 0));
    map = join_server(map, {.server = server, .store_id = 1, .incarnation = 1}).value();
    if (server % kDriveCount == kDriveCount - 1) {
      map = add_group_set(map, 0).value_or(map);
    }
    ASSERT_TRUE(validate_map_change(previous, map, map.groups_size()));
    ASSERT_TRUE(validate_cluster_map(map));
  }
  for (uint32_t index = 0; index < count_group_sets(map); ++index) {
    counts.push_back(get_group_set(map, index).count);
    const auto [lowest, highest] = measure_spread(map, get_group_set(map, index), true);
    EXPECT_LE(highest - lowest, 1);
  }
  EXPECT_THAT(counts, testing::ElementsAre(576, 960, 1536));
  EXPECT_FALSE(add_group_set(map, kMaxGroupCount));
}

TEST(MapDifference, OmitsTheUnchangedServersOnlyForABaseThatTheSenderHeld) {
  std::vector maps{create_pool(16)};
  maps.push_back(evict_servers(maps.back(), std::array{Eviction{5, "test"}}));
  for (const uint32_t weight : {7, 0}) {
    maps.push_back(advance_epoch(maps.back()));
    maps.back().mutable_servers(9)->set_weight(weight);
  }
  // The sender misses the map in which server 9 differs.
  ServerRevisions revisions;
  revisions.record_map(nullptr, maps[0]);
  revisions.record_map(maps.data(), maps[1]);
  revisions.record_map(&maps[1], maps[3]);
  for (size_t index = 0; index < 3; ++index) {
    pb::ClusterMap known = maps[index];
    const pb::MapReply reply = encode_map_reply(maps[3], known.epoch(), &revisions);
    EXPECT_EQ(decode_map_reply(reply, &known)->SerializeAsString(), maps[3].SerializeAsString());
  }
  const pb::MapReply reply = encode_map_reply(maps[3], maps[0].epoch(), &revisions);
  RecordProperty("difference_bytes", static_cast<int>(reply.ByteSizeLong()));
  EXPECT_LT(reply.ByteSizeLong(), 2 * kKiB);
  EXPECT_FALSE(decode_map_reply(reply, &maps[2]));
}

TEST(ServerWeights, IgnoreSmallDifferencesAndAreStable) {
  const pb::ClusterMap map = create_pool(3);
  std::vector<uint64_t> capacity_bytes(map.servers_size(), 4000 * kGiB);
  capacity_bytes[0] = 4100 * kGiB;
  EXPECT_FALSE(weigh_servers(map, capacity_bytes));
  for (size_t server = 1; server < capacity_bytes.size(); server += 2) {
    capacity_bytes[server] = 8000 * kGiB;
  }
  const pb::ClusterMap next = weigh_servers(map, capacity_bytes).value();
  EXPECT_EQ(summarize_groups(next).degraded_count, 0);
  for (ServerId server = 0; server < capacity_bytes.size(); ++server) {
    const auto home_count = std::ranges::count_if(
        next.groups(), [&](const pb::Group& group) { return is_home_server(group, server); });
    EXPECT_NEAR(home_count, server % 2 == 0 ? 64.0 / 3 : 128.0 / 3, 1);
  }
  EXPECT_FALSE(weigh_servers(next, capacity_bytes));
}

}  // namespace
}  // namespace flowdisk
