#pragma once

#include <optional>

#include "base/layers.h"
#include "protocol/layers.pb.h"

namespace flowdisk {

/// Bounds the lookups of a clone's read.
inline constexpr int kMaxAncestorCount = 64;

/// A clone has the placement of the disk from which it descends.
inline DiskId get_placement_seed(DiskId disk, const pb::DiskView& view) {
  return view.ancestors().empty() ? disk : view.ancestors().rbegin()->disk();
}

/// Requires `first <= last`.
void release_layers(pb::LayerTable& table, LayerId first, LayerId last);
bool is_released(const pb::LayerTable& table, LayerId layer);
/// Returns the lowest layer from which all layers below `layer` are released. No snapshot can see
/// an extent of those layers beneath one of `layer`.
LayerId find_lowest_hidden_layer(const pb::LayerTable& table, LayerId layer);
/// Returns the lowest layer from `layer` on that is not released, or `kMaxLayer + 1`.
uint32_t find_unreleased_layer(const pb::LayerTable& table, LayerId layer);
/// Returns the size of the snapshot at `layer`. If `state` lacks that freeze, it returns the size
/// at a later one, which is not lower, or nothing.
std::optional<uint64_t> find_frozen_size(const pb::LayerState& state, uint32_t layer);
/// These two add what `source` knows to `target`, and ignore its invalid parts.
void merge_layer_table(pb::LayerTable& target, const pb::LayerTable& source);
void merge_layer_state(pb::LayerState& target, const pb::LayerState& source);

}  // namespace flowdisk
