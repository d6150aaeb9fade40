// An unreadable block costs neither the device's time nor its own chance of recovery.
#include "unit/store/store_fixture.h"

namespace flowdisk {
namespace {

constexpr ByteRange kBlock{0, kUnitBytes};

class UnreadableBlockTest : public StoreFixture {
 protected:
  /// Returns the block's device offset.
  uint64_t put_unreadable_block(ByteRange range, uint64_t tag) {
    put_data(range, tag);
    wait_until_durable();
    const uint64_t offset = find_data(tag);
    device.set_unreadable(offset);
    return offset;
  }
};

TEST_F(UnreadableBlockTest, AnErrorThatTakesSecondsIsRetriedOnlyAfterMinutes) {
  const uint64_t offset = put_unreadable_block(kBlock, 100);
  device.get_options().read_latency = {3s, 3s};
  EXPECT_FALSE(read(kGroup, kDisk, kBlock));
  const uint64_t failed_read_count = device.get_counters().failed_read_count;
  for (int count = 0; count < 20; ++count) {
    EXPECT_FALSE(read(kGroup, kDisk, kBlock));
  }
  EXPECT_EQ(device.get_counters().failed_read_count, failed_read_count);
  device.set_unreadable(offset, false);
  simulation.run_for(10min);
  EXPECT_TRUE(has_data(kBlock, 100));
}

TEST_F(UnreadableBlockTest, IsKeptWhileACheckpointCanFreeSegments) {
  constexpr uint64_t kBlockCount = 25;
  constexpr ByteRange kOverwrittenRange{kGiB, kMaxFragmentBytes};
  std::vector<uint64_t> offsets;
  for (uint64_t index = 1; index <= 2 * kBlockCount; ++index) {
    if (index <= kBlockCount) {
      offsets.push_back(put_unreadable_block({index * kUnitBytes, kUnitBytes}, index * 1000));
    }
    for (int count = 0; count < 7; ++count) {
      ASSERT_TRUE(make_room(ExtentKind::kData));
      put_data(kOverwrittenRange, 1);
      wait_until_durable();
      finish_maintenance();
    }
  }
  for (uint64_t index = 1; index <= kBlockCount; ++index) {
    device.set_unreadable(offsets[index - 1], false);
    EXPECT_TRUE(has_data({index * kUnitBytes, kUnitBytes}, index * 1000)) << index;
  }
}

}  // namespace
}  // namespace flowdisk
