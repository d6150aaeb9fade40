// Overwrites that split the extents of a store at its capacity.

#include "store/format.h"
#include "unit/store/store_fixture.h"

namespace flowdisk {
namespace {

struct FragmentationCase {
  uint64_t storage_bytes;
  uint64_t overwrite_bytes;
};

class SlowFragmentedIndexTest : public StoreFixture,
                                public testing::WithParamInterface<FragmentationCase> {
 protected:
  SlowFragmentedIndexTest() : StoreFixture(GetParam().storage_bytes) { index_options = {}; }

  /// Each write has one of 16 sessions, so that adjacent extents share no record.
  void write_range(ByteRange range) {
    const Version version{{static_cast<uint32_t>(1 + next_tag % 16), 0, 0}, next_tag};
    for (uint64_t offset = 0; offset < range.length; offset += kSectorBytes) {
      tags[(range.offset + offset) / kSectorBytes] = next_tag + offset / kSectorBytes;
    }
    put(kGroup, {kDisk, range, version}, make_tagged_data(next_tag, range.length));
    next_tag += range.length / kSectorBytes;
  }

  /// By sector.
  std::vector<uint64_t> tags;
  uint64_t next_tag = 1;
};

TEST_P(SlowFragmentedIndexTest, OverwritesOfAFullStoreNeitherWaitForSpaceNorUseAny) {
  const uint64_t byte_count =
      store->get_space_usage().capacity_bytes / kMaxFragmentBytes * kMaxFragmentBytes;
  tags.resize(byte_count / kSectorBytes);
  for (uint64_t offset = 0; offset < byte_count; offset += kMaxFragmentBytes) {
    ASSERT_TRUE(make_room(ExtentKind::kData));
    write_range({offset, kMaxFragmentBytes});
    wait_until_durable();
  }
  const uint64_t used_bytes = store->get_space_usage().used_bytes;

  const uint64_t length = GetParam().overwrite_bytes;
  std::vector<uint64_t> offsets;
  for (uint64_t offset = 0; offset + length <= byte_count; offset += length) {
    offsets.push_back(offset);
  }
  for (size_t index = 0; index < offsets.size(); ++index) {
    std::swap(offsets[index],
              offsets[index + simulation.get_random().generate_below(offsets.size() - index)]);
    // Maintenance runs only once writes wait for it.
    ASSERT_TRUE(maintain_until([&] { return store->can_accept_overwrite(); })) << "write " << index;
    write_range({offsets[index], length});
    if (index % 64 == 0) {
      wait_until_durable();
    }
    if (index == offsets.size() / 2) {
      wait_until_durable();
      ASSERT_TRUE(reopen());
    }
  }
  wait_until_durable();
  ASSERT_TRUE(failures.empty()) << failures[0].message;
  EXPECT_EQ(store->get_space_usage().used_bytes, used_bytes);

  ASSERT_TRUE(reopen());
  for (uint64_t offset = 0; offset < byte_count; offset += kMaxFragmentBytes) {
    const Buffer data = read(kGroup, kDisk, {offset, kMaxFragmentBytes}).value();
    for (uint64_t position = 0; position < data.size(); position += kSectorBytes) {
      ASSERT_EQ(store::load_value<uint64_t>(data.span(), position),
                mix_bits(tags[(offset + position) / kSectorBytes]));
    }
  }
}

INSTANTIATE_TEST_SUITE_P(, SlowFragmentedIndexTest,
                         testing::Values(FragmentationCase{16 * kMiB, kSectorBytes},
                                         FragmentationCase{64 * kMiB, kSectorBytes},
                                         FragmentationCase{512 * kMiB, 9 * kSectorBytes}));

}  // namespace
}  // namespace flowdisk
