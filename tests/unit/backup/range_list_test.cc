#include "backup/range_list.h"

#include <gmock/gmock.h>

#include "backup/image_file.h"

namespace flowdisk::backup {
namespace {

using testing::ElementsAre;

TEST(RangeList, WidensAndMergesRangesWithinTheImage) {
  RangeList list(20 * kKiB + 512, 4 * kKiB);
  list.add_range({512, 512});
  list.add_range({5 * kKiB, 512});
  list.add_range({20 * kKiB, 512});
  EXPECT_THAT(list.get_ranges(), ElementsAre(ByteRange{0, 8 * kKiB}, ByteRange{20 * kKiB, 512}));
}

TEST(RangeList, CoversEveryRangeWithinItsMaximumCount) {
  RangeList list(kGiB, 4 * kKiB, /*max_count=*/8);
  for (uint64_t index = 0; index < 100; ++index) {
    list.add_range({index * index * 16 * kKiB, 512});
  }
  EXPECT_LE(list.get_ranges().size(), 8);
  for (uint64_t index = 0; index < 100; ++index) {
    EXPECT_TRUE(std::ranges::any_of(list.get_ranges(), [&](const ByteRange& range) {
      return range.overlaps({index * index * 16 * kKiB, 512});
    })) << index;
  }
}

RangeList scatter_blocks(uint64_t image_bytes, uint64_t block_bytes) {
  RangeList list(image_bytes, kMinClusterBytes);
  for (uint64_t index = 0; index < 16384; ++index) {
    list.add_range({image_bytes / 16384 * index, block_bytes});
  }
  return list;
}

TEST(ClusterSize, FollowsTheRangesAndWhatQemuCanAddress) {
  EXPECT_EQ(choose_cluster_bytes(scatter_blocks(4 * kTiB, 4 * kKiB), 4 * kTiB), 4 * kKiB);
  EXPECT_EQ(choose_cluster_bytes(scatter_blocks(4 * kTiB, kMiB), 4 * kTiB), 64 * kKiB);
  EXPECT_EQ(choose_cluster_bytes(scatter_blocks(64 * kTiB, 4 * kKiB), 64 * kTiB), 16 * kKiB);
}

}  // namespace
}  // namespace flowdisk::backup
