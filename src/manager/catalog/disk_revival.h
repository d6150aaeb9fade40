// A restore can undo the purge or rollback of a disk that no server had stored. A backup from
// before that restore has the disk as a retired one, although it may have been used since.
#pragma once

#include "protocol/catalog.pb.h"

namespace flowdisk {

class Catalog;
class CatalogChange;

/// Turns the record of a deleted or retired disk into that of a disk without a policy.
void clear_deletion_state(pb::DiskRecord& disk);

/// Lists the retired `disk` as "recovered-ID" if `attach_epoch` was assigned after its retirement.
/// Returns true in that case.
bool revive_used_disk(const Catalog& catalog, const pb::DiskRecord& disk, uint32_t attach_epoch,
                      uint32_t restore_epoch, CatalogChange& change);

}  // namespace flowdisk
