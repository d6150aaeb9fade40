#include "manager/snapshots/layer_collector.h"

#include "manager/catalog/disk_revival.h"
#include "manager/leader_state.h"
#include "manager/snapshots/layer_recovery.h"
#include "protocol/layer_table.h"

namespace flowdisk {
namespace {

/// Bounds the time for which other changes of the catalog wait.
constexpr size_t kMaxBatchDiskCount = 256;
constexpr Duration kRetryInterval = 500ms;

/// Releases the layers below `end` that are not in `used_layers`.
void release_unused_layers(pb::LayerTable& table, const std::set<LayerId>& used_layers,
                           uint32_t end) {
  uint32_t first = 0;
  const auto release_until = [&](uint32_t layer) {
    if (const uint32_t gap_end = std::min(layer, end); first < gap_end) {
      release_layers(table, first, gap_end - 1);
    }
    first = layer + 1;
  };
  for (const LayerId layer : used_layers) {
    release_until(layer);
  }
  release_until(end);
}

}  // namespace

struct LayerCollector::Batch {
  CatalogChange& change;
  /// A restored catalog lacks the clones that were created after its backup.
  const std::set<DiskLayer> orphan_ancestors;
  DiskIdSet purged_lineages;
};

LayerCollector::LayerCollector(LeaderState& state)
    : state_(state),
      batch_timer_(state.loop, [this] { start_batch(); }),
      retry_timer_(state.loop, [this] {
        state_.catalog.get_snapshots().get_changed_disks().merge(deferred_disks_);
        deferred_disks_.clear();
        start_batch();
      }) {
  state.catalog.get_snapshots().set_change_callback([this] { batch_timer_.start_soon(); });
  batch_timer_.start_soon();
}

void LayerCollector::start_batch() {
  if (is_planning_ || state_.catalog.get_snapshots().get_changed_disks().empty()) {
    return;
  }
  is_planning_ = true;
  state_.writer.submit(
      [this](CatalogChange& change) -> Result<> {
        plan_batch(change);
        return {};
      },
      [this](const Result<>& result) {
        is_planning_ = false;
        if (!result) {
          deferred_disks_.merge(batch_disks_);
        }
        batch_disks_.clear();
        batch_timer_.start_soon();
        if (!deferred_disks_.empty()) {
          retry_timer_.start_no_later_than(state_.loop.now() + kRetryInterval);
        }
      });
}

void LayerCollector::plan_batch(CatalogChange& change) {
  DiskIdSet& changed_disks = state_.catalog.get_snapshots().get_changed_disks();
  if (state_.reconciler.get_restore_epoch() != 0 && !state_.orphans.check_scans_complete()) {
    deferred_disks_.merge(std::exchange(changed_disks, {}));
    return;
  }
  Batch batch{change, state_.orphans.list_orphan_ancestors()};
  for (size_t count = 0; count < kMaxBatchDiskCount && !changed_disks.empty(); ++count) {
    const DiskId id = changed_disks.extract(changed_disks.begin()).value();
    batch_disks_.insert(id);
    remove_retired_readers(id, change);
    if (const pb::DiskRecord* disk = state_.catalog.find_any_disk(id)) {
      plan_disk(*disk, batch);
    }
  }
}

/// The servers refuse a reader of a released layer, so its revocation is needless from then on.
void LayerCollector::remove_retired_readers(DiskId disk, CatalogChange& change) const {
  const pb::DiskRecord* parent = state_.catalog.find_any_disk(disk);
  for (const DiskId id : state_.catalog.get_snapshots().list_retired_readers(disk)) {
    const pb::DiskRecord& reader = *state_.catalog.find_any_disk(id);
    if (parent == nullptr || is_released(parent->layers(), reader.view().ancestors(0).layer())) {
      change.remove_reader(reader);
    }
  }
}

void LayerCollector::plan_disk(const pb::DiskRecord& disk, Batch& batch) {
  if (disk.has_unknown_layers()) {
    if (is_retirement_undone(disk, state_.orphans.get_layer_state(disk.id()).table())) {
      revive_retired_disk(state_.catalog, disk, state_.reconciler.get_restore_epoch(),
                          batch.change);
    } else {
      recover_layers(state_, disk, batch.change);
    }
    return;
  }
  SnapshotIndex& index = state_.catalog.get_snapshots();
  const DiskId lineage = get_lineage(disk);
  if (state_.catalog.find_lineage_disk(lineage) == nullptr && index.count_snapshots(lineage) > 0) {
    // The snapshots end with their disk.
    if (batch.purged_lineages.insert(lineage).second) {
      for (const pb::SnapshotRecord* snapshot : index.list_snapshots(lineage)) {
        batch.change.delete_snapshot(*snapshot);
      }
    }
    deferred_disks_.insert(disk.id());
    return;
  }
  std::set<LayerId> used_layers = index.list_used_layers(disk.id());
  for (auto ancestor = batch.orphan_ancestors.lower_bound({disk.id(), 0});
       ancestor != batch.orphan_ancestors.end() && ancestor->disk == disk.id(); ++ancestor) {
    if (used_layers.insert(ancestor->layer).second) {
      deferred_disks_.insert(disk.id());
    }
  }
  if (disk.is_retired() && used_layers.empty()) {
    batch.change.drop_disk(disk);
    return;
  }
  pb::DiskRecord updated = disk;
  release_unused_layers(*updated.mutable_layers(), used_layers,
                        disk.is_retired() ? kMaxLayer + 1 : disk.layers().sealed_layer());
  if (updated.layers().SerializeAsString() != disk.layers().SerializeAsString()) {
    batch.change.put_layers(std::move(updated));
  }
}

}  // namespace flowdisk
