#include <gmock/gmock.h>

#include "placement/map_transitions.h"

namespace flowdisk {
namespace {

using testing::HasSubstr;

constexpr PoolLayout kLargestLayout{.group_count = 8192};

ServerDescription describe_server(size_t index, size_t text_bytes) {
  const std::string text = fmt::format("{:x<{}}", index, text_bytes);
  return {fmt::format("server-{}", index), {text + ":7000", text + ":7001"}, text};
}

std::vector<ServerDescription> describe_pool(size_t server_count, size_t text_bytes) {
  std::vector<ServerDescription> servers(server_count);
  for (size_t index = 0; index < server_count; ++index) {
    servers[index] = describe_server(index, text_bytes);
  }
  return servers;
}

TEST(MapSize, APoolWithLongDescriptionsIsRefused) {
  const auto map = create_cluster_map(1, {}, describe_pool(kMaxServerCount, 300));
  ASSERT_FALSE(map);
  EXPECT_THAT(map.error().message, HasSubstr("the limit is 1048576"));
}

TEST(MapSize, TheLargestPoolIsAdmittedAndFitsDuringFailovers) {
  pb::ClusterMap map =
      create_cluster_map(1, kLargestLayout, describe_pool(kMaxServerCount, 70)).value();
  constexpr uint64_t kEpoch = (uint64_t{1} << 35) - 1;
  for (pb::ServerEntry& server : *map.mutable_servers()) {
    server.set_store_id(1);
    server.set_incarnation(1);
    server.set_durable_position(UINT64_MAX);
    server.set_saved_epoch(uint64_t{1} << 34);
    server.set_boot_id(UINT64_MAX);
    server.set_down_reason("does not answer " + std::string(63, 'x'));
  }
  for (pb::Group& group : *map.mutable_groups()) {
    group.set_epoch(kEpoch);
    group.set_revision(kEpoch);
    group.mutable_former_member()->set_server(1000);
    group.mutable_former_member()->set_until_epoch(kEpoch);
    group.add_members()->set_server(1000);
    for (pb::Member& member : *group.mutable_members()) {
      member.set_state(pb::Member::BACKFILLING);
      member.set_join_epoch(kEpoch);
    }
  }
  EXPECT_LE(map.ByteSizeLong(), kMaxMapBytes);
}

TEST(MapSize, OnlyTheChangesThatGrowAFullMapAreRefused) {
  pb::ClusterMap map = create_cluster_map(1, {}, describe_pool(2, 10)).value();
  map.mutable_servers(0)->set_failure_domain(std::string(kMaxMapBytes - 30 * kKiB, 'x'));
  EXPECT_THAT(add_server(map, describe_server(2, 10)).error().message, HasSubstr("could grow"));
  EXPECT_THAT(update_server(map, describe_server(1, 11)).error().message, HasSubstr("could grow"));
  EXPECT_TRUE(update_server(map, describe_server(1, 9)));
}

}  // namespace
}  // namespace flowdisk
