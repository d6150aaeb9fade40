#include "manager/snapshots/reader_revocation.h"

#include "manager/catalog/catalog_keys.h"
#include "manager/leader_state.h"
#include "protocol/reader_series.h"

namespace flowdisk {
namespace {

/// A manager of release 0.3.0 may have detached the series' latest reader without a record. A
/// random step makes it unlikely that the host gets that id again.
constexpr uint32_t kMaxIndexStep = 1024;

}  // namespace

std::optional<DiskId> continue_reader_series(const LeaderState& state,
                                             const pb::SnapshotId& snapshot,
                                             const std::string& host) {
  // The servers may have revoked higher indexes than a restored record has.
  const uint64_t restore_revision = make_revision(state.reconciler.get_restore_epoch(), 0);
  for (const DiskId id : state.catalog.get_snapshots().list_retired_readers(snapshot.disk())) {
    const pb::DiskRecord& series = *state.catalog.find_any_disk(id);
    if (id != get_series_id(id) || series.previous_host() != host ||
        series.view().ancestors(0).layer() != snapshot.layer() ||
        series.revision() < restore_revision) {
      continue;
    }
    for (uint32_t index =
             series.minimum_attach_epoch() + state.loop.generate_random() % kMaxIndexStep;
         index <= kMaxSeriesIndex; ++index) {
      if (state.catalog.find_any_disk(id + index) == nullptr) {
        return id + index;
      }
    }
  }
  return std::nullopt;
}

void revoke_reader(const Catalog& catalog, const pb::DiskRecord& reader, CatalogChange& change) {
  const DiskId id = get_series_id(reader.id());
  const pb::DiskRecord* stored = catalog.find_any_disk(id);
  // A restored reader may not be the latest of its series.
  if (reader.attach_epoch_floor() != 0 ||
      (stored != nullptr && (!stored->is_retired() || stored->previous_host() != reader.host()))) {
    return change.purge_disk(reader);
  }
  pb::DiskRecord series;
  series.set_id(id);
  series.set_name(reader.name());
  series.set_is_retired(true);
  series.set_previous_host(reader.host());
  series.mutable_view()->set_is_read_only(true);
  *series.mutable_view()->add_ancestors() = reader.view().ancestors(0);
  series.set_revocation_sequence(stored != nullptr ? stored->revocation_sequence() : 0);
  change.put_disk_and_revoke(std::move(series), get_series_index(reader.id()) + 1);
  change.remove_reader(reader);
}

}  // namespace flowdisk
