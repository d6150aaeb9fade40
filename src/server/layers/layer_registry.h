// What this server knows about each disk's layers. The sessions, the manager and the other servers
// add to it, and the store keeps it as the disk's label.
#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/node_hash_map.h>

#include <vector>

#include "protocol/layer_table.h"
#include "store/block_store.h"

namespace flowdisk {

class LayerRegistry {
 public:
  /// Either callback may be null.
  struct Observer {
    /// The disk's table has gained released layers.
    Callback<void(DiskId, const pb::LayerTable& previous)> on_release;
    /// See `report_write`.
    Callback<void(const StoredRange&)> on_write;
  };

  explicit LayerRegistry(BlockStore& store);

  bool is_empty() const { return states_.empty(); }
  bool has_state(DiskId disk) const { return states_.contains(disk); }
  /// Returns the default state for a disk without snapshots or ancestors.
  const pb::LayerState& get_state(DiskId disk) const;
  const pb::LayerTable& get_table(DiskId disk) const { return get_state(disk).table(); }
  /// Returns the disks that have a state, ascending.
  std::vector<DiskId> list_disks() const;
  /// Returns a view with all ancestors of `disk`, of which its state may have only the nearest.
  pb::DiskView create_view(DiskId disk) const;
  DiskId get_placement_seed(DiskId disk) const;
  /// Returns false if a hole in the layered `range` reads as zeros in any case.
  bool has_lower_layers(DiskId disk, ByteRange range) const {
    return get_layer(range) > 0 || !get_state(disk).ancestors().empty();
  }

  /// Returns up to `max_count` of the layers beneath a top layer that the manager has not sealed.
  /// Consecutive calls take turns among their disks.
  std::vector<DiskLayer> take_unsealed_layers(size_t max_count);

  /// Also saves the state.
  void merge_state(DiskId disk, const pb::LayerState& state);
  /// Leaves the store unchanged until `save_states`.
  void merge_unsaved_state(DiskId disk, const pb::LayerState& state);
  void raise_top_layer(DiskId disk, LayerId layer);
  /// Saves the state if it has changed. A disk without a fence gets one that refuses no session.
  void save_state(DiskId disk);
  /// Saves as far as the log has room. Returns true if the store has every state in full.
  bool save_states();
  void drop_disk(DiskId disk);

  void set_observer(Observer observer) { observer_ = std::move(observer); }
  /// The store has a new extent at `location`, which may hide a released layer or be hidden in one.
  void report_write(const StoredRange& location);

 private:
  void update_unsealed_disks(DiskId disk);

  BlockStore& store_;
  absl::node_hash_map<DiskId, pb::LayerState> states_;
  absl::btree_set<DiskId> unsaved_disks_;
  /// The disks whose state exceeds `kMaxDiskLabelBytes`.
  absl::btree_set<DiskId> truncated_disks_;
  absl::btree_set<DiskId> unsealed_disks_;
  DiskId last_unsealed_disk_ = 0;
  Observer observer_;
};

}  // namespace flowdisk
