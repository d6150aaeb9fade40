// A store with too many segments for its recovery to read each.
#include "simulation/open_bug.h"
#include "store/format.h"
#include "store/index/index_storage.h"
#include "unit/store/store_fixture.h"

namespace flowdisk {
namespace {

using store::kPageBytes;

class LargeStoreTest : public StoreFixture {
 protected:
  static constexpr uint64_t kTagStep = kMaxFragmentBytes / kSectorBytes;

  LargeStoreTest() : StoreFixture(64 * kGiB) { migrates = true; }

  /// Keeps commits in progress until the log has taken `segment_count` further segments.
  void fill_segments(uint64_t segment_count) {
    for (uint64_t byte_count = 0; byte_count < segment_count * geometry.segment_bytes;
         byte_count += kMaxFragmentBytes) {
      put_data({0, kMaxFragmentBytes}, last_tag += kTagStep);
      simulation.run_for(100us);
    }
    wait_until_durable();
  }

  store::Superblock read_superblock() const {
    return store::decode_superblock(device.read_now(0, kPageBytes).span()).value();
  }

  const store::Geometry geometry = store::choose_geometry(device.get_size());
  uint64_t last_tag = 0;
};

TEST_F(LargeStoreTest, ARecoveryReadsOnlyTheLog) {
  fill_segments(1);
  const uint64_t read_bytes = device.get_counters().read_bytes;
  ASSERT_TRUE(reopen());
  EXPECT_LT(device.get_counters().read_bytes - read_bytes, 2 * geometry.segment_bytes + kMiB);
  EXPECT_TRUE(has_data({0, kMaxFragmentBytes}, last_tag));
}

TEST_F(LargeStoreTest, TheCacheOfAnArrayHoldsTheInteriorNodesWithinItsBounds) {
  constexpr uint64_t kArrayBytes = 84 * kTiB;
  sim::SimDevice array(simulation, kArrayBytes);
  const std::unique_ptr<Storage> array_storage = array.open(*process);
  store::SegmentTable segments(store::choose_geometry(kArrayBytes));
  store::IndexStorage index(*process, *array_storage, segments, {});
  const auto get_capacity_for = [&](uint64_t entry_count) {
    index.start_flush(entry_count, /*builds_reverse=*/false);
    return index.get_cache().get_capacity();
  };
  EXPECT_EQ(get_capacity_for(100'000'000), 512 * kMiB);
  EXPECT_NEAR(get_capacity_for(8'000'000'000), 4'800'000'000, 1);
  EXPECT_EQ(get_capacity_for(100'000'000'000), kArrayBytes / 16384);
  const uint64_t growth_bytes = get_capacity_for(8'000'000'000) - get_capacity_for(100'000'000);
  index.limit_cache(kGiB);
  EXPECT_EQ(get_capacity_for(8'000'000'000), kGiB);
  sim::expect_unless_open_bug("GROW-9", growth_bytes, testing::Eq(0U));
}

TEST_F(LargeStoreTest, ACommitStartsASegmentOnlyAfterTheMarkCoversItsPredecessor) {
  device.get_options().write_latency = {20us, 2ms};
  const uint64_t salt = read_superblock().salt;
  int start_count = 0;
  device.set_durable_page_observer([&](ByteSpan page) {
    const auto header = store::load_value<store::CommitHeader>(page);
    if (header.salt == salt && !header.is_seal() && header.position.offset > 0 &&
        header.position.offset % geometry.segment_bytes == 0) {
      ++start_count;
      const Buffer mark = device.read_now(store::kSyncMarkOffset, kPageBytes);
      EXPECT_GE(store::decode_sync_mark(mark.span(), salt)->sequence, header.position.sequence - 1);
    }
  });
  fill_segments(12);
  device.set_durable_page_observer(nullptr);
  EXPECT_GE(start_count, 12);
}

TEST_F(LargeStoreTest, ALostSegmentOfTheLogIsDamageWithOrWithoutTheMark) {
  fill_segments(3);
  crash();
  sim::DeviceImage image = device.get_durable_image();
  const store::SegmentId segment =
      geometry.get_segment(find_data(last_tag / kTagStep / 2 * kTagStep));
  absl::erase_if(image, [&](const auto& page) {
    return geometry.get_segment(page.first * kPageBytes) == segment;
  });
  for (const bool has_mark : {true, false}) {
    if (!has_mark) {
      image.erase(store::kSyncMarkOffset / kPageBytes);
    }
    device.restore_image(image);
    const Result<> result = reopen();
    ASSERT_FALSE(result);
    EXPECT_THAT(result.error().message, testing::HasSubstr("follows it"));
    crash();
  }
}

}  // namespace
}  // namespace flowdisk
