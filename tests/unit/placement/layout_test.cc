#include <gtest/gtest.h>

#include <algorithm>
#include <ctime>

#include "placement/map_transitions.h"
#include "placement/striping.h"
#include "sim/runtime/random.h"

namespace flowdisk {
namespace {

#if defined(__OPTIMIZE__) && !defined(__SANITIZE_ADDRESS__) && !defined(__SANITIZE_THREAD__)
constexpr bool kIsOptimized = true;
#else
constexpr bool kIsOptimized = false;
#endif

pb::ClusterMap create_map(int server_count, int domain_count) {
  std::vector<ServerDescription> servers(server_count);
  for (int index = 0; index < server_count; ++index) {
    servers[index] = {
        fmt::format("server-{}", index), {"address:1"}, std::to_string(index % domain_count)};
  }
  return create_cluster_map(1, {}, servers).value();
}

TEST(HomeAssignment, IsEvenAndSeparatesFailureDomains) {
  const pb::ClusterMap map = create_map(16, 4);
  for (ServerId server = 0; server < 16; ++server) {
    EXPECT_NEAR(count_memberships(map, server), 2.0 * map.groups_size() / 16, 1);
  }
  for (const pb::Group& group : map.groups()) {
    EXPECT_NE(group.home_servers(0) % 4, group.home_servers(1) % 4);
  }
}

TEST(HomeAssignment, MovesOnlyTheShareOfAnAddedServer) {
  const pb::ClusterMap before = create_map(8, 8);
  const pb::ClusterMap after = add_server(before, {"added", {"address:1"}}).value();
  int moved_count = 0;
  for (int index = 0; index < after.groups_size(); ++index) {
    for (const ServerId server : after.groups(index).home_servers()) {
      moved_count += is_home_server(before.groups(index), server) ? 0 : 1;
    }
  }
  EXPECT_NEAR(moved_count, 2.0 * after.groups_size() / 9, 1);
}

TEST(HomeAssignment, MovesThousandsOfHomesWithinSecondsOfCpuTime) {
  std::vector<ServerDescription> servers;
  for (const std::string name : {"a", "b", "c"}) {
    servers.push_back({name, {name + ":1"}});
  }
  const pb::ClusterMap before = create_cluster_map(1, {.group_count = 8192}, servers).value();
  const std::clock_t start = std::clock();
  const pb::ClusterMap after = add_server(before, {"added", {"added:1"}}).value();
  EXPECT_LT(std::clock() - start, (kIsOptimized ? 3 : 120) * CLOCKS_PER_SEC);
  EXPECT_EQ(std::ranges::count_if(after.groups(),
                                  [](const pb::Group& group) { return is_home_server(group, 3); }),
            4096);
}

TEST(HomeAssignment, SpreadsTheGroupsOfAnEvictedServer) {
  const pb::ClusterMap map = evict_servers(create_map(16, 16), std::array{Eviction{0, "test"}});
  for (ServerId server = 1; server < 16; ++server) {
    EXPECT_NEAR(count_memberships(map, server), 2.0 * map.groups_size() / 15, 1);
  }
}

TEST(Striping, GroupRangesAndFragmentsCoverARangeExactly) {
  sim::Random random(1);
  for (int iteration = 0; iteration < 2000; ++iteration) {
    const Striping striping(random.generate(), random.generate_between(1, 9),
                            8 * kKiB << random.generate_below(6));
    const ByteRange range{random.generate_below(4096) * kSectorBytes,
                          random.generate_between(1, 4096) * kSectorBytes};
    std::vector<ByteRange> parts;
    const auto append_parts = [&](const Striping::Location& location) {
      for (uint64_t offset = location.range.offset; offset < location.range.end();) {
        const uint64_t disk_offset = striping.get_disk_offset(location.group, offset);
        const auto part = striping.locate_fragment({disk_offset, location.range.end() - offset});
        parts.push_back({disk_offset, part.range.length});
        offset += part.range.length;
      }
    };
    striping.visit_groups(range, append_parts);
    std::ranges::sort(parts);
    uint64_t offset = range.offset;
    for (const ByteRange& part : std::exchange(parts, {})) {
      ASSERT_EQ(std::exchange(offset, part.end()), part.offset);
    }
    ASSERT_EQ(offset, range.end());

    const Striping::Location fragment = striping.locate_fragment(range);
    append_parts(fragment);
    ASSERT_EQ(parts, std::vector({ByteRange{range.offset, fragment.range.length}}));
  }
}

}  // namespace
}  // namespace flowdisk
