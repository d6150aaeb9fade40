#include "store/revocation_records.h"

namespace flowdisk::store {
namespace {

/// A fence's counter is this plus the deletion count. A host's counter follows the Unix time, and
/// its nonce is random.
constexpr uint32_t kRevokedCounter =
    std::numeric_limits<uint32_t>::max() - StoredRevocation::kMaxDeletionCount;
constexpr uint32_t kRevocationNonce = std::numeric_limits<uint32_t>::max();
/// A fence has no room for the migration epoch, which is the epoch of the *partner* `disk ^` this.
constexpr DiskId kPartnerMask = DiskId{1} << 62;
/// No disk has this id.
constexpr DiskId kSequenceDisk = 0;

RecordHeader create_fence(DiskId disk, uint32_t epoch, uint32_t count) {
  return {.type = RecordType::kFence,
          .disk = ~disk,
          .session = {epoch, kRevokedCounter + count, kRevocationNonce}};
}

}  // namespace

bool RevocationRecords::apply(const RecordHeader& header, ByteSpan payload) {
  if (header.type == RecordType::kRevocation) {
    entries_[header.disk].raise_fields(load_value<StoredRevocation>(payload));
  } else if (header.type == RecordType::kRevocationSequence) {
    sequence_ = std::max(sequence_, load_value<uint64_t>(payload));
  } else if (header.session.counter >= kRevokedCounter &&
             header.session.nonce == kRevocationNonce) {
    apply_fence(~header.disk, header.session);
  } else {
    return false;
  }
  return true;
}

void RevocationRecords::apply_fence(DiskId disk, Session fence) {
  const uint32_t count = fence.counter - kRevokedCounter;
  if (disk == kSequenceDisk) {
    sequence_ =
        std::max(sequence_, uint64_t{fence.attach_epoch} << 32 | count * kRevocationSequenceStep);
    return;
  }
  StoredRevocation revocation{fence.attach_epoch, count};
  // Nothing says which of the two is the disk. No request names the other.
  if (const auto partner = entries_.find(disk ^ kPartnerMask); partner != entries_.end()) {
    partner->second.raise_fields({.migration_epoch = fence.attach_epoch});
    revocation.migration_epoch = partner->second.minimum_attach_epoch;
  }
  entries_[disk].raise_fields(revocation);
}

void RevocationRecords::encode_revocation(DiskId disk, StoredRevocation revocation, bool is_typed,
                                          RecordSink sink) const {
  if (is_typed) {
    return sink({.type = RecordType::kRevocation, .disk = disk}, view_bytes(revocation));
  }
  const auto partner = entries_.find(disk ^ kPartnerMask);
  const bool needs_partner = revocation.migration_epoch >
                             (partner == entries_.end() ? 0 : partner->second.minimum_attach_epoch);
  sink(create_fence(disk, revocation.minimum_attach_epoch, revocation.deletion_count), {});
  if (needs_partner) {
    sink(create_fence(disk ^ kPartnerMask, revocation.migration_epoch, 0), {});
  }
}

void RevocationRecords::encode_sequence(uint64_t sequence, bool is_typed, RecordSink sink) {
  if (is_typed) {
    return sink({.type = RecordType::kRevocationSequence}, view_bytes(sequence));
  }
  sink(create_fence(kSequenceDisk, sequence >> 32,
                    static_cast<uint32_t>(sequence) / kRevocationSequenceStep),
       {});
}

}  // namespace flowdisk::store
