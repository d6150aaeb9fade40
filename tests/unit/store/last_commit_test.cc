// The last commit before a crash has no seal, so damage to it looks like a torn write.
#include "store/format.h"
#include "unit/store/store_fixture.h"

namespace flowdisk {
namespace {

using store::kPageBytes;

constexpr ByteRange kBlock{0, kUnitBytes};
constexpr ByteRange kOtherBlock{kMiB, kUnitBytes};

class LastCommitTest : public StoreFixture {
 protected:
  /// Overwrites a confirmed `kBlock`, and adds `kOtherBlock` and `tombstone_count` further records
  /// in the same commit. Returns the commit's device offset.
  uint64_t write_last_commit(uint64_t tombstone_count = 0) {
    put_data(kBlock, 100);
    wait_until_durable();
    put_data(kBlock, 200, true);
    put_data(kOtherBlock, 300, true);
    for (uint64_t index = 0; index < tombstone_count; ++index) {
      store->put(
          kGroup,
          {kDisk, {kGiB + index * kMiB, kSectorBytes}, {kSession, 400 + index}, ExtentKind::kZero},
          {});
    }
    wait_until_durable();
    crash();
    return find_data(200) - kPageBytes;
  }

  void corrupt_sector(uint64_t offset) {
    for (uint64_t index = 0; index < kSectorBytes; ++index) {
      device.flip_bit(offset + index, simulation.get_random().generate_below(8));
    }
  }
};

TEST_F(LastCommitTest, ADamagedBlockIsTornAndKeepsTheVersionBeneath) {
  device.flip_bit(write_last_commit() + kPageBytes);
  // The second recovery finds the mark in the log.
  for (int count = 0; count < 2; ++count) {
    ASSERT_TRUE(reopen());
    simulation.run_for(1s);
    EXPECT_TRUE(list_extents(kGroup).at(0).is_torn);
    EXPECT_THAT(store->list_torn_ranges(),
                testing::ElementsAre(StoredRange{kGroup, kDisk, kBlock}));
    EXPECT_FALSE(read(kGroup, kDisk, kBlock));
    EXPECT_TRUE(has_data(kOtherBlock, 300));
  }
  store->put(kGroup, {kDisk, kBlock, {kSession, 100}, ExtentKind::kLost}, {});
  EXPECT_TRUE(has_data(kBlock, 100));
}

TEST_F(LastCommitTest, ACrashDuringTheRecoveryKeepsTheBlockTorn) {
  device.flip_bit(write_last_commit() + kPageBytes);
  const sim::DeviceImage image = device.get_durable_image();
  for (Duration delay = 0us; delay < 1500us; delay += 10us) {
    device.restore_image(image);
    start_open();
    simulation.run_for(delay);
    ASSERT_TRUE(reopen());
    ASSERT_TRUE(list_extents(kGroup).at(0).is_torn) << to_seconds(delay);
    crash();
  }
}

TEST_F(LastCommitTest, ATornMoveLeavesTheBlockWhereItWas) {
  put_data(kBlock, 100);
  wait_until_durable();
  put_data(kBlock, 100);
  wait_until_durable();
  crash();
  device.flip_bit(find_data(100) + kUnitBytes + kPageBytes);
  ASSERT_TRUE(reopen());
  EXPECT_TRUE(has_data(kBlock, 100));
}

class LastCommitMetadataTest : public LastCommitTest,
                               public testing::WithParamInterface<uint64_t> {};

TEST_P(LastCommitMetadataTest, SurvivesTheLossOfAnySector) {
  const uint64_t commit_offset = write_last_commit(GetParam());
  const sim::DeviceImage image = device.get_durable_image();
  const ByteRange blocks{commit_offset + kPageBytes, 2 * kUnitBytes};
  const uint64_t end = device.list_page_offsets().back() + kPageBytes;
  for (uint64_t offset = commit_offset; offset < end; offset += kSectorBytes) {
    if (blocks.overlaps({offset, 1})) {
      continue;
    }
    device.restore_image(image);
    corrupt_sector(offset);
    ASSERT_TRUE(reopen()) << "offset " << offset - commit_offset;
    ASSERT_TRUE(has_data(kBlock, 200)) << "offset " << offset - commit_offset;
    ASSERT_EQ(list_extents(kGroup).size(), 2 + GetParam());
    crash();
  }
}

TEST_P(LastCommitMetadataTest, IsRewrittenByTheRecovery) {
  const uint64_t commit_offset = write_last_commit(GetParam());
  const Buffer first_page = device.read_now(commit_offset, kPageBytes);
  corrupt_sector(commit_offset);
  ASSERT_TRUE(reopen());
  EXPECT_TRUE(
      std::ranges::equal(device.read_now(commit_offset, kPageBytes).span(), first_page.span()));
}

// The records fit into half a page, into the first page, and into three pages.
INSTANTIATE_TEST_SUITE_P(TombstoneCount, LastCommitMetadataTest, testing::Values(0, 50, 200));

}  // namespace
}  // namespace flowdisk
