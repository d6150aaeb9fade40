#include "server/layers/layer_registry.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace flowdisk {
namespace {

bool has_equal_releases(const pb::LayerTable& first, const pb::LayerTable& second) {
  return std::ranges::equal(
      first.released(), second.released(), {},
      [](const auto& part) { return std::pair(part.first(), part.last()); },
      [](const auto& part) { return std::pair(part.first(), part.last()); });
}

}  // namespace

LayerRegistry::LayerRegistry(BlockStore& store) : store_(store) {
  store.visit_disk_labels([this](DiskId disk, std::string_view label) {
    if (pb::LayerState state; state.ParseFromArray(label.data(), static_cast<int>(label.size()))) {
      merge_layer_state(disks_[disk].state, state);
    } else {
      spdlog::error("ignoring the malformed label of disk {:x}", disk);
    }
  });
}

const pb::LayerState& LayerRegistry::get_state(DiskId disk) const {
  const auto entry = disks_.find(disk);
  return entry != disks_.end() ? entry->second.state : pb::LayerState::default_instance();
}

void LayerRegistry::visit_states(
    absl::FunctionRef<void(DiskId, const pb::LayerState&)> visitor) const {
  // The order of a hash map differs between processes, which the simulator cannot allow.
  store_.visit_disk_labels([&](DiskId disk, std::string_view) { visitor(disk, get_state(disk)); });
}

void LayerRegistry::merge_state(DiskId disk, const pb::LayerState& state) {
  if (state.ByteSizeLong() == 0) {
    return;
  }
  Disk& entry = disks_[disk];
  const pb::LayerState previous = entry.state;
  merge_layer_state(entry.state, state);
  entry.is_saved &= entry.state.SerializeAsString() == previous.SerializeAsString();
  save_state(disk);
  if (on_release_ && !has_equal_releases(previous.table(), entry.state.table())) {
    on_release_(disk, previous.table());
  }
}

void LayerRegistry::raise_top_layer(DiskId disk, LayerId layer) {
  if (layer > 0 && layer > get_state(disk).top_layer()) {
    pb::LayerState state;
    state.set_top_layer(layer);
    merge_state(disk, state);
  }
}

void LayerRegistry::save_state(DiskId disk) {
  const auto entry = disks_.find(disk);
  if (entry == disks_.end() || entry->second.is_saved || store_.get_fence(disk) == Session{}) {
    return;
  }
  entry->second.is_saved = true;
  pb::LayerState state = entry->second.state;
  if (state.ByteSizeLong() > kMaxDiskLabelBytes) {
    // That takes over 4,000 unreleased layers. A restart reads the table from etcd again.
    state.mutable_table()->clear_released();
  }
  store_.set_disk_label(disk, state.SerializeAsString());
}

}  // namespace flowdisk
