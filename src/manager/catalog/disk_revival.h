// A restore can undo the purge or rollback of a disk that no server had stored. A backup from
// before that restore has the disk as a retired one, although it may have been used since.
#pragma once

#include "protocol/catalog.pb.h"

namespace flowdisk {

class Catalog;
class CatalogChange;

/// Turns the record of a deleted or retired disk into that of a disk without a policy.
void clear_deletion_state(pb::DiskRecord& disk);

/// Returns true if `disk` is retired, and `attach_epoch` was assigned after that.
bool is_attached_after_retirement(const pb::DiskRecord& disk, uint32_t attach_epoch);
/// Returns true if the servers, whose merged table is `stored_table`, still have the present data
/// of the retired `disk` or a later snapshot, and an earlier restore may have listed it again.
bool is_retirement_undone(const pb::DiskRecord& disk, const pb::LayerTable& stored_table);
/// Lists the retired `disk` as "recovered-ID". `recover_layers` then repeats any later retirement.
void revive_retired_disk(const Catalog& catalog, const pb::DiskRecord& disk, uint32_t restore_epoch,
                         CatalogChange& change);

}  // namespace flowdisk
