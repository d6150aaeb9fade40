#include "manager/snapshots/layer_recovery.h"

#include <spdlog/spdlog.h>

#include "manager/leader_state.h"
#include "manager/snapshots/clones.h"
#include "protocol/layer_table.h"
#include "protocol/reader_series.h"

namespace flowdisk {
namespace {

/// Deletes the snapshots of `disk` that `table` has released, and adds those that it has sealed
/// since, or whose records an undone purge has deleted. Returns the newest snapshot of the lineage
/// that remains.
std::optional<pb::SnapshotRecord> reconcile_snapshots(const LeaderState& state,
                                                      const pb::DiskRecord& disk,
                                                      const pb::LayerTable& table,
                                                      CatalogChange& change) {
  const pb::LayerState reported = state.orphans.get_layer_state(disk.id());
  std::optional<pb::SnapshotRecord> newest;
  for (const auto* snapshot : state.catalog.get_snapshots().list_snapshots(get_lineage(disk))) {
    const auto [id, layer] = decode_snapshot_id(snapshot->id());
    if (!is_released(id == disk.id() ? table : state.orphans.get_layer_state(id).table(), layer)) {
      newest = *snapshot;
    } else if (id == disk.id()) {
      spdlog::info("snapshot {}@{} was deleted after the backup", disk.name(), snapshot->name());
      change.delete_snapshot(*snapshot);
    }
  }
  const bool is_revived = disk.is_retirement_unconfirmed() && !disk.is_retired();
  for (uint32_t layer = is_revived ? 0 : disk.layers().sealed_layer(); layer < table.sealed_layer();
       ++layer) {
    if (!is_released(table, layer) &&
        state.catalog.get_snapshots().find_snapshot(make_snapshot(disk, layer).id()) == nullptr) {
      newest = make_snapshot(disk, layer);
      newest->set_name("recovered-" + format_snapshot_id(newest->id()));
      newest->set_size_bytes(find_frozen_size(reported, layer)
                                 .value_or(std::max(disk.size_bytes(), reported.size_bytes())));
      change.put_snapshot(*newest);
    }
  }
  return newest;
}

/// The servers keep the revocation of a reader with the disk of its snapshot.
void end_revoked_readers(const Catalog& catalog, const pb::LayerState& reported,
                         CatalogChange& change) {
  if (reported.revoked_readers().empty()) {
    return;
  }
  for (const auto& [name, reader] : catalog.get_disks()) {
    const auto revokes_reader = [&](const pb::RevokedReader& revoked) {
      return (revoked.reader() == reader.id() &&
              reader.attach_epoch() < revoked.minimum_attach_epoch()) ||
             (revoked.reader() == get_series_id(reader.id()) &&
              get_series_index(reader.id()) < revoked.minimum_attach_epoch());
    };
    if (is_reader(reader) && std::ranges::any_of(reported.revoked_readers(), revokes_reader)) {
      change.purge_disk(reader);
    }
  }
}

}  // namespace

void recover_layers(const LeaderState& state, const pb::DiskRecord& disk, CatalogChange& change) {
  const pb::LayerState reported = state.orphans.get_layer_state(disk.id());
  end_revoked_readers(state.catalog, reported, change);
  pb::DiskRecord updated = disk;
  updated.clear_has_unknown_layers();
  updated.clear_is_retirement_unconfirmed();
  updated.set_size_bytes(std::max(disk.size_bytes(), reported.size_bytes()));
  pb::LayerTable table = disk.layers();
  merge_layer_table(table, reported.table());
  table.set_sealed_layer(std::max(table.sealed_layer(), reported.sealed_layer()));
  if (table.ByteSizeLong() == 0) {
    change.put_disk(std::move(updated));
    return;
  }
  const auto newest = reconcile_snapshots(state, disk, table, change);
  *updated.mutable_layers() = table;
  if (disk.is_retired() || !is_released(table, kMaxLayer)) {
    change.put_layers(std::move(updated));
  } else if (!newest) {
    spdlog::info("disk {} was purged or rolled back after the backup", disk.name());
    change.purge_disk(std::move(updated));
  } else {
    // Its present data has another identifier. The name must not lead to older contents.
    pb::DiskRecord successor =
        derive_successor(state.catalog, disk, *newest, state.loop.generate_random() | 1);
    successor.clear_has_reserved_space();
    successor.set_name(change.choose_name("recovered", disk.id()));
    // An earlier restore may have given that name to another disk. Its host takes the name back,
    // and no hook may start its VM on this disk.
    successor.set_attach_epoch_floor(state.reconciler.get_restore_epoch());
    successor.set_restored_name_revision(1);
    successor.clear_previous_host();
    successor.clear_libvirt_domain_uuid();
    spdlog::warn("disk {} was rolled back after the backup; disk {} has its snapshots", disk.name(),
                 successor.name());
    change.replace_disk(std::move(updated), std::move(successor));
  }
}

}  // namespace flowdisk
