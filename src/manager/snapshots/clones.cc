#include "manager/snapshots/clones.h"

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
  disk.set_group_set(catalog.find_any_disk(snapshot.id().disk())->group_set());
  *disk.mutable_view()->mutable_ancestors() = get_snapshot_chain(catalog, snapshot);
  return disk;
}

pb::DiskRecord derive_successor(const Catalog& catalog, const pb::DiskRecord& disk,
                                const pb::SnapshotRecord& snapshot, DiskId id) {
  pb::DiskRecord successor = derive_disk(catalog, snapshot);
  successor.set_id(id);
  successor.set_lineage(get_lineage(disk));
  successor.set_name(disk.name());
  *successor.mutable_rates() = disk.rates();
  successor.set_policy_name(disk.policy_name());
  // It waits for its share of an aggregated policy, as a new disk does.
  const bool is_aggregated = catalog.is_aggregated(disk);
  successor.set_policy_revision(is_aggregated ? 0 : disk.policy_revision());
  successor.set_is_awaiting_share(is_aggregated);
  successor.set_has_reserved_space(disk.has_reserved_space());
  *successor.mutable_fenced_hosts() = disk.fenced_hosts();
  return successor;
}

}  // namespace flowdisk
