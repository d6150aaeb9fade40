#include "server/layers/layer_registry.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>

namespace flowdisk {
namespace {

/// Below every session, because attach epochs start at 1.
constexpr Session kInitialFence{.attach_epoch = 0, .counter = 1};

bool has_equal_releases(const pb::LayerTable& first, const pb::LayerTable& second) {
  const auto get_bounds = [](const pb::LayerInterval& interval) {
    return std::pair(interval.first(), interval.last());
  };
  return std::ranges::equal(first.released(), second.released(), {}, get_bounds, get_bounds);
}

}  // namespace

LayerRegistry::LayerRegistry(BlockStore& store) : store_(store) {
  store.visit_disk_labels([this](DiskId disk, std::string_view label) {
    if (pb::LayerState state; state.ParseFromArray(label.data(), static_cast<int>(label.size()))) {
      merge_layer_state(states_[disk], state);
      update_unsealed_disks(disk);
    } else {
      spdlog::error("ignoring the malformed label of disk {:x}", disk);
    }
  });
}

const pb::LayerState& LayerRegistry::get_state(DiskId disk) const {
  const auto entry = states_.find(disk);
  return entry != states_.end() ? entry->second : pb::LayerState::default_instance();
}

std::vector<DiskId> LayerRegistry::list_disks() const {
  std::vector<DiskId> disks;
  std::ranges::copy(std::views::keys(states_), std::back_inserter(disks));
  std::ranges::sort(disks);
  return disks;
}

pb::DiskView LayerRegistry::create_view(DiskId disk) const {
  pb::DiskView view;
  while (!get_state(disk).ancestors().empty() && view.ancestors_size() < kMaxAncestorCount) {
    view.mutable_ancestors()->MergeFrom(get_state(disk).ancestors());
    disk = view.ancestors().rbegin()->disk();
  }
  return view;
}

DiskId LayerRegistry::get_placement_seed(DiskId disk) const {
  return flowdisk::get_placement_seed(disk, create_view(disk));
}

void LayerRegistry::update_unsealed_disks(DiskId disk) {
  const pb::LayerState& state = get_state(disk);
  if (state.top_layer() > state.table().sealed_layer() && !is_released(state.table(), kMaxLayer)) {
    unsealed_disks_.insert(disk);
  } else {
    unsealed_disks_.erase(disk);
  }
}

std::vector<DiskLayer> LayerRegistry::take_unsealed_layers(size_t max_count) {
  std::vector<DiskLayer> layers(std::min(max_count, unsealed_disks_.size()));
  for (DiskLayer& layer : layers) {
    const auto next = unsealed_disks_.upper_bound(last_unsealed_disk_);
    last_unsealed_disk_ = *(next != unsealed_disks_.end() ? next : unsealed_disks_.begin());
    layer = {last_unsealed_disk_,
             static_cast<LayerId>(get_state(last_unsealed_disk_).top_layer() - 1)};
  }
  return layers;
}

void LayerRegistry::merge_state(DiskId disk, const pb::LayerState& state) {
  merge_unsaved_state(disk, state);
  save_state(disk);
}

void LayerRegistry::merge_unsaved_state(DiskId disk, const pb::LayerState& state) {
  if (state.ByteSizeLong() == 0) {
    return;
  }
  pb::LayerState& merged = states_[disk];
  const pb::LayerState previous = merged;
  merge_layer_state(merged, state);
  update_unsealed_disks(disk);
  if (merged.SerializeAsString() != previous.SerializeAsString()) {
    unsaved_disks_.insert(disk);
  }
  if (observer_.on_release && !has_equal_releases(previous.table(), merged.table())) {
    observer_.on_release(disk, previous.table());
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
  if (!unsaved_disks_.contains(disk)) {
    return;
  }
  if (store_.get_fence(disk) == Session{}) {
    // A label needs a fence, by which other servers copy it and a scan finds its disk.
    store_.raise_fence(disk, kInitialFence);
  }
  unsaved_disks_.erase(disk);
  truncated_disks_.erase(disk);
  pb::LayerState state = get_state(disk);
  if (state.ByteSizeLong() > kMaxDiskLabelBytes) {
    // That takes thousands of unreleased layers or revoked readers. Both are in etcd too.
    state.mutable_table()->clear_released();
    state.clear_revoked_readers();
    truncated_disks_.insert(disk);
  }
  store_.set_disk_label(disk, state.SerializeAsString());
}

bool LayerRegistry::save_states() {
  for (const DiskId disk : std::vector(unsaved_disks_.begin(), unsaved_disks_.end())) {
    if (store_.can_accept(ExtentKind::kZero)) {
      save_state(disk);
    }
  }
  return unsaved_disks_.empty() && truncated_disks_.empty();
}

void LayerRegistry::drop_disk(DiskId disk) {
  states_.erase(disk);
  unsealed_disks_.erase(disk);
  unsaved_disks_.erase(disk);
  truncated_disks_.erase(disk);
}

void LayerRegistry::report_write(const StoredRange& location) {
  if (observer_.on_write && !get_table(location.disk).released().empty()) {
    observer_.on_write(location);
  }
}

}  // namespace flowdisk
