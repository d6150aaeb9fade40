#include "replication/late_write_filter.h"

#include <gmock/gmock.h>

#include <random>

#include "base/byte_ranges.h"

namespace flowdisk {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr Session kPreviousSession{1, 5, 9};
constexpr ByteRange kRange{0, 64 * kSectorBytes};

/// Server 1 is the only group's complete member, and server 0 is uncompared.
class LateWriteFilterTest : public testing::Test {
 protected:
  LateWriteFilterTest() {
    pb::Member& member = *group.add_members();
    member.set_server(1);
    member.set_join_epoch(3);
    group.add_uncompared_servers(0);
  }

  void start_group() {
    filter = {};
    filter.record_previous_fence(1, 7, kPreviousSession);
    filter.start_group(map, 0);
  }

  std::vector<ByteRange> list_ranges(ByteRange range = kRange) const {
    return filter.list_unaccessed_ranges({0, range}, kPreviousSession);
  }

  pb::ClusterMap map;
  pb::Group& group = *map.add_groups();
  LateWriteFilter filter;
};

TEST_F(LateWriteFilterTest, ListsExactlyTheSectorsWithoutAnAccess) {
  std::mt19937 random(1);
  const auto choose_range = [&](uint64_t max_sector_count) -> ByteRange {
    return {random() % 48 * kSectorBytes, (1 + random() % max_sector_count) * kSectorBytes};
  };
  for (int round = 0; round < 1000; ++round) {
    start_group();
    std::vector<ByteRange> accessed;
    for (int index = 0; index < round % 12; ++index) {
      filter.record_access({0, accessed.emplace_back(choose_range(6))});
    }
    const ByteRange query = choose_range(16);
    std::vector<ByteRange> expected;
    for (uint64_t offset = query.offset; offset < query.end(); offset += kSectorBytes) {
      const ByteRange sector{offset, kSectorBytes};
      if (std::ranges::none_of(accessed, [&](ByteRange range) { return range.overlaps(sector); })) {
        expected.push_back(sector);
      }
    }
    ASSERT_EQ(list_ranges(query), merge_ranges(expected)) << round;
  }
}

TEST_F(LateWriteFilterTest, RefusesAWriteIfAnyServerKnowsASessionInBetween) {
  start_group();
  filter.record_previous_fence(2, 7, {1, 6, 0});
  EXPECT_THAT(list_ranges(), IsEmpty());
}

TEST_F(LateWriteFilterTest, RefusesAWriteUnlessAFullCopyHasReportedItsFence) {
  filter.record_previous_fence(2, 7, kPreviousSession);
  filter.record_previous_fence(1, 2, kPreviousSession);
  filter.start_group(map, 0);
  EXPECT_THAT(list_ranges(), IsEmpty());
}

TEST_F(LateWriteFilterTest, RefusesAWriteAfterASecondServerWasUncompared) {
  start_group();
  filter.handle_map(map);
  ASSERT_THAT(list_ranges(), ElementsAre(kRange));
  group.set_uncompared_servers(0, 2);
  filter.handle_map(map);
  EXPECT_THAT(list_ranges(), IsEmpty());
}

TEST_F(LateWriteFilterTest, RefusesAWriteAfterAPeriodWithoutRecords) {
  start_group();
  group.clear_uncompared_servers();
  filter.handle_map(map);
  group.add_uncompared_servers(0);
  filter.handle_map(map);
  EXPECT_THAT(list_ranges(), IsEmpty());
}

TEST_F(LateWriteFilterTest, RefusesAWriteAfterTooManyRanges) {
  start_group();
  for (uint64_t index = 1; index < 100'000; ++index) {
    filter.record_access({0, {2 * index * kRange.length, kSectorBytes}});
  }
  EXPECT_THAT(list_ranges(), IsEmpty());
}

TEST_F(LateWriteFilterTest, StartsNoGroupAfterAStop) {
  filter.record_previous_fence(1, 7, kPreviousSession);
  filter.stop();
  filter.start_group(map, 0);
  EXPECT_THAT(list_ranges(), IsEmpty());
}

}  // namespace
}  // namespace flowdisk
