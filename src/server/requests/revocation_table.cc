#include "server/requests/revocation_table.h"

#include <algorithm>
#include <limits>

namespace flowdisk {
namespace {

/// The minimum attach epoch of a purged disk.
constexpr uint32_t kPurgedEpoch = std::numeric_limits<uint32_t>::max();

}  // namespace

RevocationTable::RevocationTable(BlockStore& store, SessionHistory& history)
    : store_(store), history_(history) {
  store.visit_fences([this](DiskId disk, Session) {
    if (is_purged(disk)) {
      unsaved_entries_[disk] = get_entry(disk);
    }
  });
}

void RevocationTable::add_revocation(const pb::Revocation& revocation) {
  if (revocation.has_read_snapshot()) {
    return add_revoked_reader(revocation);
  }
  const DiskId disk = revocation.disk();
  const uint32_t epoch = revocation.is_deleted() ? kPurgedEpoch : revocation.minimum_attach_epoch();
  // After a restore, each value may be outdated by itself.
  StoredRevocation entry = get_entry(disk);
  entry.raise_fields({epoch, revocation.deletion_count(), revocation.migration_epoch()});
  unsaved_entries_[disk] = entry;
  if (is_purged(disk)) {
    history_.get_layers().drop_disk(disk);
    return;
  }
  pb::LayerState state;
  if (revocation.has_layers()) {
    *state.mutable_table() = revocation.layers();
  }
  *state.mutable_ancestors() = revocation.ancestors();
  state.set_size_bytes(revocation.size_bytes());
  history_.get_layers().merge_unsaved_state(disk, state);
}

void RevocationTable::add_revoked_reader(const pb::Revocation& revocation) {
  if (is_purged(revocation.read_snapshot().disk())) {
    return;
  }
  pb::LayerState state;
  pb::RevokedReader& reader = *state.add_revoked_readers();
  reader.set_reader(revocation.disk());
  reader.set_layer(revocation.read_snapshot().layer());
  reader.set_minimum_attach_epoch(revocation.is_deleted() ? kPurgedEpoch
                                                          : revocation.minimum_attach_epoch());
  history_.get_layers().merge_unsaved_state(revocation.read_snapshot().disk(), state);
}

bool RevocationTable::is_revoked(DiskId disk, uint32_t attach_epoch,
                                 const pb::DiskView& view) const {
  if (view.is_read_only() && !view.ancestors().empty()) {
    const auto& readers =
        history_.get_layers().get_state(view.ancestors(0).disk()).revoked_readers();
    const auto reader = std::ranges::find(readers, disk, &pb::RevokedReader::reader);
    if (reader != readers.end() && attach_epoch < reader->minimum_attach_epoch()) {
      return true;
    }
  }
  return attach_epoch < get_minimum_attach_epoch(disk);
}

void RevocationTable::save_revocations(uint64_t sequence) {
  // `absl::erase_if` would not allow the lookup in `is_purged`.
  for (auto unsaved = unsaved_entries_.begin(); unsaved != unsaved_entries_.end();) {
    const auto [disk, entry] = *unsaved;
    // A disk has no extent without a fence.
    const bool has_purged_data = is_purged(disk) && store_.get_fence(disk) != Session{};
    if (!has_purged_data && !store_.can_accept(ExtentKind::kZero)) {
      ++unsaved;
      continue;
    }
    // The log is ordered, so no crash leaves a disk without both its data and its revocation.
    store_.raise_revocation(disk, entry);
    if (has_purged_data) {
      store_.drop_disk(disk);
      history_.drop_disk(disk);
    }
    unsaved = unsaved_entries_.erase(unsaved);
  }
  const bool has_saved_layers = history_.get_layers().save_states();
  const uint64_t rounded = sequence - sequence % kRevocationSequenceStep;
  if (rounded > get_saved_sequence() && unsaved_entries_.empty() && has_saved_layers &&
      store_.can_accept(ExtentKind::kZero)) {
    store_.raise_revocation_sequence(rounded);
  }
}

bool RevocationTable::is_purged(DiskId disk) const {
  return get_minimum_attach_epoch(disk) == kPurgedEpoch;
}

StoredRevocation RevocationTable::get_entry(DiskId disk) const {
  const auto entry = unsaved_entries_.find(disk);
  return entry != unsaved_entries_.end() ? entry->second : store_.get_revocation(disk);
}

}  // namespace flowdisk
