// What this server knows about each disk's layers. The sessions, the manager and the other servers
// add to it, and the store keeps it as the disk's label.
#pragma once

#include <absl/container/node_hash_map.h>

#include "protocol/layer_table.h"
#include "store/block_store.h"

namespace flowdisk {

class LayerRegistry {
 public:
  using ReleaseCallback = Callback<void(DiskId, const pb::LayerTable& previous)>;

  explicit LayerRegistry(BlockStore& store);

  /// Returns the default state for a disk without snapshots or ancestors.
  const pb::LayerState& get_state(DiskId disk) const;
  const pb::LayerTable& get_table(DiskId disk) const { return get_state(disk).table(); }
  void visit_states(absl::FunctionRef<void(DiskId, const pb::LayerState&)> visitor) const;
  /// Returns true if any server may have erased extents of `layer` that its partners still have.
  bool may_be_collected(DiskId disk, LayerId layer) const {
    return is_released(get_table(disk), layer);
  }

  void merge_state(DiskId disk, const pb::LayerState& state);
  void raise_top_layer(DiskId disk, LayerId layer);
  /// Stores a state that has waited for the disk's first fence.
  void save_state(DiskId disk);
  void drop_disk(DiskId disk) { disks_.erase(disk); }
  /// `on_release` runs after the disk's table has gained released layers. It may be null.
  void set_release_callback(ReleaseCallback on_release) { on_release_ = std::move(on_release); }

 private:
  struct Disk {
    pb::LayerState state;
    bool is_saved = true;
  };

  BlockStore& store_;
  absl::node_hash_map<DiskId, Disk> disks_;
  ReleaseCallback on_release_;
};

}  // namespace flowdisk
