// A mirror replaces the sync mark, so it must prove as much: no acknowledged commit looks torn, and
// no torn one looks acknowledged unless its mirror can restore it.
#include "store/commit_mirror.h"

#include "sim/cluster/last_commit.h"
#include "unit/store/store_fixture.h"

namespace flowdisk {
namespace {

using store::kPageBytes;

constexpr ByteRange kBlock{0, kUnitBytes};
constexpr Duration kWriteLatency = 1ms;
constexpr uint64_t kOldTag = 1000;
constexpr uint64_t kNewTag = 2000;

class CommitMirrorTest : public StoreFixture {
 protected:
  CommitMirrorTest() { allows_mirrors = true; }

  void SetUp() override {
    device.get_options().write_latency = {kWriteLatency, kWriteLatency};
    StoreFixture::SetUp();
    measure_device();
  }

  /// Lets the store learn the device's latency, and leaves `kOldTag` in `kBlock`.
  void measure_device() {
    for (int count = 0; count < 10; ++count) {
      put_data(kBlock, kOldTag);
      wait_until_durable();
    }
  }

  Duration measure_write(ByteRange range, uint64_t tag) {
    const Time start_time = process->now();
    put_data(range, tag, /*is_in_doubt=*/true);
    wait_until_durable();
    return process->now() - start_time;
  }

  /// Overwrites `kBlock` with `kNewTag` in an acknowledged commit, and cuts the power.
  void write_last_commit() {
    old_image_ = device.get_durable_image();
    ASSERT_LT(measure_write(kBlock, kNewTag), 2 * kWriteLatency);
    crash();
    new_image_ = device.get_durable_image();
    const store::CommitHeader header = sim::find_last_header(device);
    commit_ = {header.position.offset,
               store::get_commit_bytes_with_parity(header.data_bytes, header.record_bytes)};
    mirror_ = {
        store::get_mirror_slot(sim::read_superblock(device).geometry, header.position.sequence)
            .offset,
        store::get_mirror_bytes(/*write_count=*/1, commit_.length)};
  }

  uint64_t get_block_offset() const { return commit_.offset + kPageBytes; }

  /// Returns the sectors of `range` to their contents before the last commit.
  void revert_sectors(ByteRange range) {
    for (uint64_t offset = range.offset; offset < range.end(); offset += kSectorBytes) {
      const auto page = old_image_.find(offset / kPageBytes);
      sim::patch_device(device, offset,
                        page == old_image_.end()
                            ? Buffer::allocate_zeroed(kSectorBytes)
                            : page->second.slice(offset % kPageBytes, kSectorBytes));
    }
  }

  sim::DeviceImage old_image_;
  sim::DeviceImage new_image_;
  ByteRange commit_;
  ByteRange mirror_;
};

TEST_F(CommitMirrorTest, ASmallWriteTakesTheLatencyOfOneDurableWrite) {
  EXPECT_LT(measure_write(kBlock, kNewTag), kWriteLatency * 1.1);
  store->allow_mirrors(false);
  EXPECT_GE(measure_write(kBlock, kNewTag + 100), 2 * kWriteLatency);
}

TEST_F(CommitMirrorTest, ACommitThatExceedsTheSlotGetsTheSyncMark) {
  EXPECT_GE(measure_write({0, kMaxFragmentBytes}, kNewTag), 2 * kWriteLatency);
}

TEST_F(CommitMirrorTest, ACommitThatIsLargeForTheLatencyGetsTheSyncMark) {
  device.get_options().write_latency = {100us, 100us};
  for (int count = 0; count < 4; ++count) {
    measure_device();
  }
  EXPECT_GE(measure_write(kBlock, kNewTag), 200us);
}

TEST_F(CommitMirrorTest, ADeviceThatHasBeenFastGetsTheSyncMark) {
  device.get_options().write_latency = {20us, 20us};
  measure_write(kBlock, kNewTag);
  device.get_options().write_latency = {kWriteLatency, kWriteLatency};
  measure_device();
  EXPECT_GE(measure_write(kBlock, kNewTag), 2 * kWriteLatency);
}

TEST_F(CommitMirrorTest, DamageToAnyPageOfEitherCopyLosesNothing) {
  write_last_commit();
  for (const ByteRange range : {commit_, mirror_}) {
    for (uint64_t offset = range.offset; offset < range.end(); offset += kPageBytes) {
      for (int kind = 0; kind < 3; ++kind) {
        device.restore_image(new_image_);
        kind == 0   ? device.flip_bit(offset + 20)
        : kind == 1 ? device.set_unreadable(offset)
                    : revert_sectors({offset, kPageBytes});
        // The second recovery finds a sealed log, and takes nothing from the mirror.
        for (int count = 0; count < 2; ++count) {
          ASSERT_TRUE(reopen());
          ASSERT_TRUE(has_data(kBlock, kNewTag)) << "offset " << offset << ", kind " << kind;
        }
        crash();
      }
    }
  }
}

TEST_F(CommitMirrorTest, ACommitWhoseWholeWriteIsLostIsRestored) {
  write_last_commit();
  revert_sectors(commit_);
  const sim::DeviceImage image = device.get_durable_image();
  for (Duration delay = 0us; delay < 6 * kWriteLatency; delay += 250us) {
    device.restore_image(image);
    start_open();
    simulation.run_for(delay);
    ASSERT_TRUE(reopen());
    ASSERT_TRUE(has_data(kBlock, kNewTag)) << to_seconds(delay);
    crash();
  }
}

// Unstamped copies could not tell this from a torn write, and would return the old data.
TEST_F(CommitMirrorTest, ABlockThatIsDamagedInBothCopiesIsLostAndNotTorn) {
  write_last_commit();
  for (const bool is_zeroed : {false, true}) {
    device.restore_image(new_image_);
    device.flip_bit(get_block_offset());
    is_zeroed ? sim::patch_device(device, mirror_.offset, Buffer::allocate_zeroed(mirror_.length))
              : device.flip_bit(mirror_.offset + kPageBytes + kSectorBytes);
    ASSERT_TRUE(reopen());
    EXPECT_FALSE(read(kGroup, kDisk, kBlock));
    EXPECT_THAT(store->list_torn_ranges(), testing::IsEmpty());
    crash();
  }
}

TEST_F(CommitMirrorTest, ACommitThatIsTornInBothCopiesIsDiscarded) {
  write_last_commit();
  for (uint64_t offset = mirror_.offset; offset < mirror_.end(); offset += kSectorBytes) {
    device.restore_image(new_image_);
    revert_sectors({get_block_offset(), kSectorBytes});
    revert_sectors({offset, kSectorBytes});
    ASSERT_TRUE(reopen());
    ASSERT_TRUE(has_data(kBlock, kOldTag)) << "offset " << offset;
    crash();
  }
}

// The commit after a discarded one has the same sequence, and therefore the same stamps.
TEST_F(CommitMirrorTest, TheRecoveryErasesATornMirror) {
  write_last_commit();
  const uint64_t sequence = sim::find_last_header(device).position.sequence;
  revert_sectors(commit_);
  revert_sectors({mirror_.offset, kSectorBytes});
  ASSERT_TRUE(reopen());
  EXPECT_TRUE(sim::read_mirror_area(device).is_reusable(sequence));
}

TEST_F(CommitMirrorTest, AStoreOfAnEarlierReleaseHasNoDamagedMirror) {
  write_last_commit();
  const store::CommitHeader header = sim::find_last_header(device);
  const ByteRange area = store::get_mirror_area(sim::read_superblock(device).geometry);
  sim::patch_device(device, area.offset, Buffer::allocate_zeroed(area.length));
  sim::patch_device(device, store::kSyncMarkOffset,
                    store::encode_sync_mark(header.salt, header.position.sequence - 1,
                                            /*has_mirror_area=*/false));
  revert_sectors({get_block_offset(), kSectorBytes});
  ASSERT_TRUE(reopen());
  EXPECT_TRUE(has_data(kBlock, kOldTag));
}

TEST_F(CommitMirrorTest, ARestoredBlockIsReadableBeforeWritesAreAllowed) {
  write_last_commit();
  device.set_unreadable(get_block_offset());
  defers_writes = true;
  ASSERT_TRUE(reopen());
  EXPECT_TRUE(has_data(kBlock, kNewTag));
  store->allow_writes();
  EXPECT_TRUE(has_data(kBlock, kNewTag));
  simulation.run_for(1s);
  EXPECT_TRUE(has_data(kBlock, kNewTag));
  // Only a read of the device can find this.
  device.flip_bit(get_block_offset());
  EXPECT_FALSE(read(kGroup, kDisk, kBlock));
}

TEST_F(CommitMirrorTest, AMirroredCommitOfAnotherProcessStopsTheStore) {
  write_last_commit();
  device.restore_image(old_image_);
  defers_writes = true;
  ASSERT_TRUE(reopen());
  device.restore_image(new_image_);
  store->allow_writes();
  simulation.run_for(1s);
  ASSERT_EQ(failures.size(), 1U);
  EXPECT_EQ(failures.front().code, ErrorCode::kConflict);
}

// Only the mirror of the last commit has reached the device, so nobody was told of that commit.
TEST_F(CommitMirrorTest, AMirrorThatBecomesReadableIsNoCommitOfAnotherProcess) {
  write_last_commit();
  revert_sectors(commit_);
  device.set_unreadable(mirror_.offset + kPageBytes);
  defers_writes = true;
  ASSERT_TRUE(reopen());
  device.set_unreadable(mirror_.offset + kPageBytes, false);
  store->allow_writes();
  simulation.run_for(1s);
  ASSERT_TRUE(failures.empty()) << failures.front().message;
  EXPECT_TRUE(has_data(kBlock, kOldTag));
  ASSERT_TRUE(reopen());
  EXPECT_TRUE(has_data(kBlock, kOldTag));
}

TEST_F(CommitMirrorTest, OutOfLineBlocksAreRestored) {
  // A full store writes out of line, into the pages that overwrites have freed.
  uint64_t block_count = 0;
  for (; make_room(ExtentKind::kData); ++block_count) {
    put_data({block_count * kUnitBytes, kUnitBytes}, kOldTag);
  }
  int out_of_line_count = 0;
  for (uint64_t tag = kNewTag; out_of_line_count < 10; tag += 100) {
    ASSERT_LT(tag, kNewTag + 100 * 2000);
    ASSERT_TRUE(make_room(ExtentKind::kZero));
    wait_until_durable();
    const ByteRange range{simulation.get_random().generate_below(block_count) * kUnitBytes,
                          kUnitBytes};
    put_data(range, tag);
    wait_until_durable();
    const store::CommitHeader header = sim::find_last_header(device);
    // A commit that also holds a step of compaction exceeds the slot.
    if (sim::read_mirror_area(device).decode_writes(header.position.sequence).size() > 1) {
      ++out_of_line_count;
      crash();
      device.flip_bit(find_data(tag));
      ASSERT_TRUE(reopen());
      ASSERT_TRUE(has_data(range, tag));
      measure_device();
    }
  }
}

}  // namespace
}  // namespace flowdisk
