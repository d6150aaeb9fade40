#include "manager/catalog/disk_revival.h"

#include <spdlog/spdlog.h>

#include "base/checksum.h"
#include "manager/catalog/catalog_writer.h"
#include "protocol/layer_table.h"

namespace flowdisk {

void clear_deletion_state(pb::DiskRecord& disk) {
  disk.clear_is_retired();
  disk.clear_is_retirement_unconfirmed();
  disk.clear_deletion_time_ms();
  disk.clear_policy_name();
  // A host that has the disk then supplies its policy.
  disk.clear_policy_revision();
  disk.clear_is_awaiting_share();
  disk.clear_has_reserved_space();
  disk.mutable_rates()->clear_reservation();
}

bool is_attached_after_retirement(const pb::DiskRecord& disk, uint32_t attach_epoch) {
  return disk.is_retired() && !is_reader(disk) && !is_released(disk.layers(), kMaxLayer) &&
         attach_epoch > std::max(disk.attach_epoch(), disk.attach_epoch_floor());
}

bool is_retirement_undone(const pb::DiskRecord& disk, const pb::LayerTable& stored_table) {
  // The retirement releases every layer that was not sealed before it.
  return disk.is_retired() && disk.is_retirement_unconfirmed() &&
         find_unreleased_layer(stored_table, disk.layers().sealed_layer()) <= kMaxLayer;
}

void revive_retired_disk(const Catalog& catalog, const pb::DiskRecord& disk, uint32_t restore_epoch,
                         CatalogChange& change) {
  pb::DiskRecord revived = disk;
  clear_deletion_state(revived);
  revived.set_name(change.choose_name("recovered", disk.id()));
  revived.set_attach_epoch_floor(restore_epoch);
  // Its host takes the former name back.
  revived.set_restored_name_revision(1);
  revived.set_is_previous_host_fenced(true);
  revived.set_has_unknown_layers(true);
  // The retirement may have deleted snapshot records, which `recover_layers` then re-creates.
  revived.set_is_retirement_unconfirmed(true);
  // A lineage has one disk that is not retired.
  if (disk.lineage() != 0 || catalog.find_lineage_disk(disk.id()) != nullptr) {
    revived.set_lineage(mix_bits(disk.id() + restore_epoch) | 1);
  }
  spdlog::warn("an earlier restore has undone the purge or rollback of disk {}; it is now {}",
               disk.name(), revived.name());
  change.revive_disk(std::move(revived));
}

}  // namespace flowdisk
