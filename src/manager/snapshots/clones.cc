#include "manager/snapshots/clones.h"

#include "manager/catalog/ownership.h"

namespace flowdisk {

SnapshotChain get_snapshot_chain(const Catalog& catalog, const pb::SnapshotRecord& snapshot) {
  SnapshotChain chain;
  *chain.Add() = snapshot.id();
  chain.MergeFrom(catalog.find_any_disk(snapshot.id().disk())->view().ancestors());
  return chain;
}

pb::DiskRecord derive_disk(const Catalog& catalog, const pb::SnapshotRecord& snapshot) {
  pb::DiskRecord disk;
  disk.set_size_bytes(snapshot.size_bytes());
  *disk.mutable_view()->mutable_ancestors() = get_snapshot_chain(catalog, snapshot);
  return disk;
}

pb::DiskRecord derive_successor(const Catalog& catalog, const pb::DiskRecord& disk,
                                const pb::SnapshotRecord& snapshot, DiskId id) {
  pb::DiskRecord successor = derive_disk(catalog, snapshot);
  successor.set_id(id);
  successor.set_lineage(get_lineage(disk));
  successor.set_name(disk.name());
  successor.set_serial(disk.serial());
  *successor.mutable_rates() = disk.rates();
  successor.set_policy_name(disk.policy_name());
  successor.set_has_reserved_space(disk.has_reserved_space());
  // It waits for its share of an aggregated policy, as a new disk does.
  const bool uses_shares = catalog.uses_shares(disk);
  successor.set_policy_revision(uses_shares ? 0 : disk.policy_revision());
  successor.set_is_awaiting_share(uses_shares);
  // The guards of the libvirt hook concern the name.
  successor.set_previous_host(disk.previous_host());
  successor.set_has_libvirt_domain(disk.has_libvirt_domain());
  successor.set_libvirt_domain_uuid(disk.libvirt_domain_uuid());
  copy_fenced_hosts(disk, successor);
  return successor;
}

DiskIdSet list_lineage_disks(const Catalog& catalog, const pb::DiskRecord& disk) {
  DiskIdSet ids{disk.id()};
  if (disk.lineage() == 0) {
    return ids;
  }
  for (const auto* snapshot : catalog.get_snapshots().list_snapshots(disk.lineage())) {
    ids.insert(snapshot->id().disk());
  }
  for (const DiskId id : DiskIdSet(ids)) {
    const pb::DiskRecord* part = catalog.find_any_disk(id);
    for (const pb::SnapshotId& ancestor : (part != nullptr ? *part : disk).view().ancestors()) {
      if (const pb::DiskRecord* parent = catalog.find_any_disk(ancestor.disk());
          parent != nullptr && get_lineage(*parent) == disk.lineage()) {
        ids.insert(ancestor.disk());
      }
    }
  }
  return ids;
}

DiskIdSet list_clone_origins(const Catalog& catalog) {
  DiskIdSet origins;
  for (const auto* disks : {&catalog.get_disks(), &catalog.get_deleted_disks()}) {
    for (const auto& [key, disk] : *disks) {
      for (const pb::SnapshotId& ancestor : disk.view().ancestors()) {
        if (const pb::DiskRecord* parent = catalog.find_any_disk(ancestor.disk());
            parent != nullptr && get_lineage(*parent) != get_lineage(disk)) {
          origins.insert(get_lineage(*parent));
        }
      }
    }
  }
  return origins;
}

}  // namespace flowdisk
