// The records of disks that start from a snapshot.
#pragma once

#include "manager/catalog/catalog.h"

namespace flowdisk {

using SnapshotChain = google::protobuf::RepeatedPtrField<pb::SnapshotId>;

/// Returns `snapshot` followed by its ancestors.
SnapshotChain get_snapshot_chain(const Catalog& catalog, const pb::SnapshotRecord& snapshot);
/// Returns a record with the contents and the size of `snapshot`, and nothing else.
pb::DiskRecord derive_disk(const Catalog& catalog, const pb::SnapshotRecord& snapshot);
/// Returns the detached record that continues the lineage of `disk` from `snapshot`, with its name
/// and policy.
pb::DiskRecord derive_successor(const Catalog& catalog, const pb::DiskRecord& disk,
                                const pb::SnapshotRecord& snapshot, DiskId id);

/// Returns `disk` and the retired disks that hold its earlier contents or its snapshots.
DiskIdSet list_lineage_disks(const Catalog& catalog, const pb::DiskRecord& disk);
/// Returns the lineages from which a disk of another lineage descends. Visits every disk.
DiskIdSet list_clone_origins(const Catalog& catalog);

}  // namespace flowdisk
