#include "unit/store/store_fixture.h"

namespace flowdisk {
namespace {

class StoreLayers : public StoreFixture {
 protected:
  StoreLayers() : StoreFixture(64 * kMiB) {}

  RangePin load_range(const KeyRange& range, size_t extent_count) {
    std::optional<RangePin> pin;
    store->load_range(range, extent_count, [&](Result<RangePin> result) { pin = result.value(); });
    wait_until([&] { return pin.has_value(); });
    return pin.value_or(RangePin{});
  }
};

TEST_F(StoreLayers, PinsPageThroughEachSectorOfTheSelectedLayersOnce) {
  constexpr uint64_t kBlockCount = 200;
  for (const LayerId layer : {LayerId{0}, LayerId{2}, LayerId{3}, kMaxLayer}) {
    for (uint64_t block = 0; block < kBlockCount; ++block) {
      const ByteRange range{block * 2 * kUnitBytes + layer % 7 * kSectorBytes, kUnitBytes};
      const RangePin pin =
          load_range(create_key_range(kGroup, kDisk, move_to_layer(range, layer)), 1);
      put_data(move_to_layer(range, layer), layer * kBlockCount + block + 1);
    }
  }
  KeyRange rest{kGroup, {}, {kDisk + 1, 0}, 2, kMaxLayer};
  std::map<LayerId, uint64_t> visited_bytes;
  size_t page_count = 0;
  for (; rest.start < rest.end; ++page_count) {
    const RangePin pin = load_range(rest, 30);
    store->visit_layers(pin.range, [&](const Extent& extent) {
      visited_bytes[get_layer(extent.range)] += extent.range.length;
    });
    rest.start = pin.range.end;
  }
  constexpr uint64_t kLayerBytes = kBlockCount * kUnitBytes;
  EXPECT_THAT(visited_bytes,
              testing::ElementsAre(testing::Pair(2, kLayerBytes), testing::Pair(3, kLayerBytes),
                                   testing::Pair(kMaxLayer, kLayerBytes)));
  EXPECT_GT(page_count, 1);
}

TEST_F(StoreLayers, BothKindsOfVisitCountTheirEntries) {
  constexpr ByteRange kRange{0, kUnitBytes};
  for (LayerId layer = 0; layer < 5; ++layer) {
    const RangePin pin =
        load_range(create_key_range(kGroup, kDisk, move_to_layer(kRange, layer)), 1);
    put_data(move_to_layer(kRange, layer), layer + 1);
  }
  const RangePin pin = load_range({kGroup, {kDisk, 0}, {kDisk, kUnitBytes}, 0, kMaxLayer}, 30);
  const uint64_t previous_count = store->get_visited_entry_count();
  store->visit_layers(pin.range, [](const Extent&) {});
  EXPECT_EQ(store->get_visited_entry_count(), previous_count + 5);
  store->visit_extents(kGroup, {kDisk, 0}, {kDisk, kUnitBytes}, [](const Extent&) { return true; });
  EXPECT_EQ(store->get_visited_entry_count(), previous_count + 6);
}

}  // namespace
}  // namespace flowdisk
