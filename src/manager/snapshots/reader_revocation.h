// Revokes detached readers with one retired record for each series (protocol/reader_series.h).
// `LayerCollector` removes it with the snapshot's layer, like any retired reader.
#pragma once

#include "manager/catalog/catalog_writer.h"

namespace flowdisk {

struct LeaderState;

/// Returns the id for a new reader of `snapshot` that continues the series of `host`, or nothing.
std::optional<DiskId> continue_reader_series(const LeaderState& state,
                                             const pb::SnapshotId& snapshot,
                                             const std::string& host);
/// Removes the record of the attached `reader`, and makes the servers refuse its token.
void revoke_reader(const Catalog& catalog, const pb::DiskRecord& reader, CatalogChange& change);

}  // namespace flowdisk
