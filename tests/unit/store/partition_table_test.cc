#include "store/index/partition_table.h"

#include <gtest/gtest.h>

namespace flowdisk::store {
namespace {

TEST(IndexPartitionLayers, AnIntervalSelectsExactlyItsLayers) {
  constexpr LayerId kLayerCount = 7;
  const auto get_mask = [](std::span<const Partition::Layer> layers) {
    unsigned mask = 0;
    for (const Partition::Layer& layer : layers) {
      mask |= 1U << layer.id;
    }
    return mask;
  };
  for (unsigned mask = 0; mask < 1U << kLayerCount; ++mask) {
    Partition partition;
    for (LayerId layer = 0; layer < kLayerCount; ++layer) {
      if ((mask >> layer & 1) != 0) {
        partition.layers.push_back({layer});
      }
    }
    ASSERT_EQ(get_mask(partition.find_layers({})), mask);
    for (LayerId first = 0; first <= kLayerCount; ++first) {
      for (LayerId last = 0; last <= kLayerCount; ++last) {
        ASSERT_EQ(get_mask(partition.find_layers({first, last})),
                  mask >> first << first & ((2U << last) - 1));
      }
    }
  }
}

/// The parameter is true for the encoding of a base.
using IndexPartitions = testing::TestWithParam<bool>;

TEST_P(IndexPartitions, AnEncodingTakesBoundedStepsAndIgnoresLaterChanges) {
  constexpr DiskId kDiskCount = 10;
  PartitionTable table;
  for (DiskId disk = 0; disk < kDiskCount; ++disk) {
    ASSERT_TRUE(table.change_totals(table.create_partition({0, disk}), 0, {1, kUnitBytes}));
  }
  ASSERT_EQ(table.start_encoding(/*min_change_count=*/GetParam() ? 1 : 100), GetParam());
  ASSERT_FALSE(table.continue_encoding(4));
  for (const DiskId disk : {0, 5}) {
    ASSERT_TRUE(table.change_totals(*table.find_partition({0, disk}), 1, {1, kUnitBytes}));
    table.raise_tombstone_version(*table.find_partition({0, disk + 1}), {{1, 1, 1}, 1});
    ASSERT_TRUE(
        table.change_totals(*table.find_partition({0, disk + 2}), 0, {-uint64_t{1}, -kUnitBytes}));
    table.drop_disk(disk + 3);
    ASSERT_TRUE(table.change_totals(table.create_partition({0, disk + 3}), 0, {2, kUnitBytes}));
  }
  ASSERT_FALSE(table.continue_encoding(4));
  const ByteWriter encoding = table.continue_encoding(4).value();

  PartitionTable decoded;
  ByteReader reader(GetParam() ? PartitionTable::kNoChanges : encoding.get_bytes());
  ASSERT_TRUE(decoded.decode(GetParam() ? encoding.get_bytes() : ByteSpan(), reader));
  EXPECT_EQ(decoded.get_next_id(), kDiskCount);
  EXPECT_EQ(decoded.get_entry_count(), kDiskCount);
  for (DiskId disk = 0; disk < kDiskCount; ++disk) {
    const Partition* const partition = decoded.find_partition({0, disk});
    ASSERT_NE(partition, nullptr);
    EXPECT_EQ(partition->id, disk);
    EXPECT_EQ(partition->max_tombstone_version, Version());
  }
}

INSTANTIATE_TEST_SUITE_P(, IndexPartitions, testing::Bool());

TEST(IndexPartitionBase, IsReplacedOnceTheChangesHaveCostAsMuch) {
  PartitionTable table;
  for (DiskId disk = 0; disk < 100; ++disk) {
    ASSERT_TRUE(table.change_totals(table.create_partition({0, disk}), 0, {1, kUnitBytes}));
  }
  std::vector<bool> are_bases;
  for (DiskId disk = 0; disk < 60;) {
    are_bases.push_back(table.start_encoding(/*min_change_count=*/5));
    ASSERT_TRUE(table.continue_encoding(1000));
    for (const DiskId end = disk + 10; disk < end; ++disk) {
      ASSERT_TRUE(table.change_totals(*table.find_partition({0, disk}), 0, {1, kUnitBytes}));
    }
  }
  // 10 + 20 + 30 + 40 changes reach the 100 partitions.
  EXPECT_EQ(are_bases, (std::vector<bool>{true, false, false, false, true, false}));
}

}  // namespace
}  // namespace flowdisk::store
