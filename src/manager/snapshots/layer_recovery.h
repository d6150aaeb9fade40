// Repeats what happened to a disk's layers after the backup from which its record was restored.
#pragma once

#include "manager/catalog/catalog_writer.h"

namespace flowdisk {

struct LeaderState;

/// Requires `disk.has_unknown_layers()`, which it clears, and the scans of all servers.
void recover_layers(const LeaderState& state, const pb::DiskRecord& disk, CatalogChange& change);

}  // namespace flowdisk
