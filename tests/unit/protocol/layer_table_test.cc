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
