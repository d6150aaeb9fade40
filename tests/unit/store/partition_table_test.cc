#include "store/index/partition_table.h"

#include <gtest/gtest.h>

namespace flowdisk::store {
namespace {

TEST(IndexPartitions, AnEncodingTakesBoundedStepsAndIgnoresLaterChanges) {
  constexpr DiskId kDiskCount = 10;
  PartitionTable table;
  for (DiskId disk = 0; disk < kDiskCount; ++disk) {
    ASSERT_TRUE(table.change_totals(table.create_partition({0, disk}), 0, {1, kUnitBytes}));
  }
  table.start_encoding();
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
  ByteReader reader(encoding.get_bytes());
  ASSERT_TRUE(decoded.decode(reader));
  EXPECT_EQ(decoded.get_next_id(), kDiskCount);
  EXPECT_EQ(decoded.get_entry_count(), kDiskCount);
  for (DiskId disk = 0; disk < kDiskCount; ++disk) {
    const Partition* const partition = decoded.find_partition({0, disk});
    ASSERT_NE(partition, nullptr);
    EXPECT_EQ(partition->id, disk);
    EXPECT_EQ(partition->max_tombstone_version, Version());
  }
}

}  // namespace
}  // namespace flowdisk::store
