#include "protocol/layer_table.h"

#include <gtest/gtest.h>

#include <bitset>
#include <random>

namespace flowdisk {
namespace {

TEST(LayerTable, MergedTablesReleaseTheUnionInCanonicalIntervals) {
  constexpr LayerId kLayerCount = 40;
  std::mt19937 random(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  for (int round = 0; round < 200; ++round) {
    pb::LayerTable table;
    std::bitset<kLayerCount> expected;
    for (int step = 0; step < 12; ++step) {
      const LayerId first = random() % (kLayerCount - 4);
      const LayerId last = first + random() % 4;
      pb::LayerTable other;
      release_layers(other, first, last);
      merge_layer_table(table, other);
      for (LayerId layer = first; layer <= last; ++layer) {
        expected.set(layer);
      }
    }
    LayerId lowest_hidden = 0;
    for (LayerId layer = 0; layer < kLayerCount; ++layer) {
      ASSERT_EQ(is_released(table, layer), expected[layer]) << table.DebugString();
      ASSERT_EQ(find_lowest_hidden_layer(table, layer), lowest_hidden) << table.DebugString();
      lowest_hidden = expected[layer] ? lowest_hidden : layer + 1;
    }
  }
}

TEST(LayerTable, AnOlderOrInvalidStateChangesNothing) {
  pb::LayerState state;
  pb::LayerState newer;
  newer.mutable_table()->set_sealed_layer(5);
  release_layers(*newer.mutable_table(), 5, kMaxLayer);
  merge_layer_state(state, newer);
  EXPECT_EQ(state.top_layer(), 5);
  EXPECT_EQ(state.sealed_layer(), 5);
  const std::string expected = state.SerializeAsString();

  pb::LayerState other;
  other.set_sealed_layer(2);
  other.set_top_layer(kMaxLayer + 1);
  other.mutable_table()->add_released()->set_last(kMaxLayer + 1);
  other.mutable_table()->add_released()->set_first(3);
  merge_layer_state(state, other);
  EXPECT_EQ(state.SerializeAsString(), expected);
}

TEST(LayerTable, LongerChainOfAncestorsWins) {
  pb::LayerState nearest;
  nearest.add_ancestors()->set_disk(2);
  pb::LayerState whole = nearest;
  whole.add_ancestors()->set_disk(1);
  pb::LayerState state = nearest;
  merge_layer_state(state, whole);
  merge_layer_state(state, nearest);
  EXPECT_EQ(state.ancestors_size(), 2);
}

void merge_frozen_size(pb::LayerState& state, uint32_t layer, uint64_t size_bytes) {
  pb::LayerState source;
  pb::FrozenSize& entry = *source.add_frozen_sizes();
  entry.set_last_layer(layer);
  entry.set_size_bytes(size_bytes);
  merge_layer_state(state, source);
}

TEST(LayerTable, FrozenSizesHaveOneEntryForEachSize) {
  pb::LayerState state;
  for (const auto [layer, size_mib] :
       {std::pair(5U, 3U), std::pair(1U, 1U), std::pair(0U, 1U), std::pair(3U, 3U)}) {
    merge_frozen_size(state, layer, size_mib * kMiB);
  }
  merge_frozen_size(state, 6, kMaxDiskBytes + kSectorBytes);
  EXPECT_EQ(state.frozen_sizes_size(), 2);
  EXPECT_EQ(state.size_bytes(), 3 * kMiB);
  EXPECT_EQ(find_frozen_size(state, 0), kMiB);
  EXPECT_EQ(find_frozen_size(state, 1), kMiB);
  EXPECT_EQ(find_frozen_size(state, 2), 3 * kMiB);
  EXPECT_EQ(find_frozen_size(state, 6), std::nullopt);
}

TEST(LayerTable, FrozenSizesAreBoundedAndTruncateNoSnapshot) {
  pb::LayerState state;
  for (uint32_t layer = 0; layer < 1100; ++layer) {
    merge_frozen_size(state, layer, (layer + 1) * kMiB);
  }
  EXPECT_EQ(state.frozen_sizes_size(), 1024);
  EXPECT_GE(find_frozen_size(state, 10), 11 * kMiB);
}

TEST(LayerTable, RevokedReaderEndsWithTheReleaseOfItsLayer) {
  pb::LayerState state;
  for (const auto [id, layer, epoch] :
       {std::array{9U, 1U, 2U}, std::array{7U, 0U, 2U}, std::array{9U, 1U, 3U}}) {
    pb::LayerState source;
    pb::RevokedReader& reader = *source.add_revoked_readers();
    reader.set_reader(id);
    reader.set_layer(layer);
    reader.set_minimum_attach_epoch(epoch);
    merge_layer_state(state, source);
  }
  ASSERT_EQ(state.revoked_readers_size(), 2);
  EXPECT_EQ(state.revoked_readers(0).reader(), 7U);
  const pb::LayerState earlier_state = state;

  pb::LayerState release;
  release_layers(*release.mutable_table(), 0, 0);
  merge_layer_state(state, release);
  merge_layer_state(state, earlier_state);
  ASSERT_EQ(state.revoked_readers_size(), 1);
  EXPECT_EQ(state.revoked_readers(0).reader(), 9U);
  EXPECT_EQ(state.revoked_readers(0).minimum_attach_epoch(), 3U);
}

}  // namespace
}  // namespace flowdisk
