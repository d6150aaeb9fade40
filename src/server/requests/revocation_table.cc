#include "server/requests/revocation_table.h"

#include <algorithm>
#include <limits>

namespace flowdisk {
namespace {

/// The minimum attach epoch of a purged disk.
constexpr uint32_t kPurgedEpoch = std::numeric_limits<uint32_t>::max();
constexpr uint32_t kMaxDeletionCount = 65'535;
/// The saved counter is this plus the deletion count. A host's counter follows the Unix time, and
/// its nonce is random.
constexpr uint32_t kRevokedCounter = std::numeric_limits<uint32_t>::max() - kMaxDeletionCount;
constexpr uint32_t kRevocationNonce = std::numeric_limits<uint32_t>::max();
/// An entry has no room for the migration epoch, which is the epoch of the entry `disk ^` this.
constexpr DiskId kMigrationEntryMask = DiskId{1} << 62;
/// The entry that holds the saved sequence number. No disk has this id.
constexpr DiskId kSequenceEntry = 0;
/// An entry has room for 48 bits, so the sequence number is rounded down.
constexpr int kDroppedSequenceBits = 16;

}  // namespace

bool is_saved_revocation(Session fence) {
  return fence.counter >= kRevokedCounter && fence.nonce == kRevocationNonce;
}

RevocationTable::RevocationTable(BlockStore& store, SessionHistory& history)
    : store_(store), history_(history) {
  store.visit_fences([this](DiskId key, Session fence) {
    if (is_saved_revocation(fence)) {
      entries_[~key] = fence;
    }
  });
  store.visit_fences([this](DiskId disk, Session) {
    if (is_purged(disk)) {
      unsaved_disks_.insert(disk);
    }
  });
}

void RevocationTable::add_revocation(const pb::Revocation& revocation) {
  if (revocation.has_read_snapshot()) {
    return add_revoked_reader(revocation);
  }
  const DiskId disk = revocation.disk();
  const uint32_t epoch = revocation.is_deleted() ? kPurgedEpoch : revocation.minimum_attach_epoch();
  raise_entry(disk, epoch, std::min(revocation.deletion_count(), kMaxDeletionCount));
  if (revocation.migration_epoch() > get_migration_epoch(disk)) {
    raise_entry(disk ^ kMigrationEntryMask, revocation.migration_epoch(), 0);
  }
  if (is_purged(disk)) {
    history_.get_layers().drop_disk(disk);
  } else if (revocation.has_layers()) {
    pb::LayerState state;
    *state.mutable_table() = revocation.layers();
    history_.get_layers().merge_unsaved_state(disk, state);
  }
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

void RevocationTable::raise_entry(DiskId disk, uint32_t epoch, uint32_t deletion_count) {
  // After a restore, either value may be outdated by itself.
  const Session entry{std::max(epoch, get_minimum_attach_epoch(disk)),
                      kRevokedCounter + std::max(deletion_count, get_deletion_count(disk)),
                      kRevocationNonce};
  entries_[disk] = entry;
  unsaved_disks_.insert(disk);
}

void RevocationTable::save_revocations(uint64_t sequence) {
  absl::erase_if(unsaved_disks_, [this](DiskId disk) {
    // A disk has no extent without a fence.
    const bool has_purged_data = is_purged(disk) && store_.get_fence(disk) != Session{};
    if (!has_purged_data && !store_.can_accept(ExtentKind::kZero)) {
      return false;
    }
    // The log is ordered, so no crash leaves a disk without both its data and its revocation.
    store_.raise_fence(~disk, get_entry(disk));
    if (has_purged_data) {
      store_.drop_disk(disk);
      history_.drop_disk(disk);
    }
    return true;
  });
  const bool has_saved_layers = history_.get_layers().save_states();
  const uint64_t rounded = sequence >> kDroppedSequenceBits;
  if (rounded << kDroppedSequenceBits > get_saved_sequence() && unsaved_disks_.empty() &&
      has_saved_layers && store_.can_accept(ExtentKind::kZero)) {
    const Session entry{static_cast<uint32_t>(sequence >> 32),
                        kRevokedCounter + static_cast<uint16_t>(rounded), kRevocationNonce};
    entries_[kSequenceEntry] = entry;
    store_.raise_fence(~kSequenceEntry, entry);
  }
}

uint64_t RevocationTable::get_saved_sequence() const {
  return (uint64_t{get_entry(kSequenceEntry).attach_epoch} << 32) |
         (get_deletion_count(kSequenceEntry) << kDroppedSequenceBits);
}

bool RevocationTable::is_purged(DiskId disk) const {
  return get_entry(disk).attach_epoch == kPurgedEpoch;
}

uint32_t RevocationTable::get_deletion_count(DiskId disk) const {
  return std::max(get_entry(disk).counter, kRevokedCounter) - kRevokedCounter;
}

uint32_t RevocationTable::get_migration_epoch(DiskId disk) const {
  return get_entry(disk ^ kMigrationEntryMask).attach_epoch;
}

Session RevocationTable::get_entry(DiskId disk) const {
  const auto entry = entries_.find(disk);
  return entry != entries_.end() ? entry->second : Session{};
}

}  // namespace flowdisk
