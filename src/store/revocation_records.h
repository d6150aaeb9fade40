// The stored revocations, and their records in both formats.
#pragma once

#include <absl/container/btree_map.h>

#include "store/block_store.h"
#include "store/format.h"

namespace flowdisk::store {

/// Release 0.2.1 has no type for these records, so format 1 writes them as fences.
class RevocationRecords {
 public:
  using RecordSink = absl::FunctionRef<void(const RecordHeader&, ByteSpan)>;

  /// Returns false for the fence of a session. Requires a well-formed fence, revocation or
  /// revocation sequence.
  bool apply(const RecordHeader& header, ByteSpan payload);

  const absl::btree_map<DiskId, StoredRevocation>& get_entries() const { return entries_; }
  uint64_t get_sequence() const { return sequence_; }
  /// Of the records that restate the entries.
  uint64_t get_record_bytes() const {
    return entries_.size() * (sizeof(RecordHeader) + sizeof(StoredRevocation));
  }

  /// These encode without a change of the state. `is_typed` requires format 2 or a migration.
  void encode_revocation(DiskId disk, StoredRevocation revocation, bool is_typed,
                         RecordSink sink) const;
  static void encode_sequence(uint64_t sequence, bool is_typed, RecordSink sink);

 private:
  void apply_fence(DiskId disk, Session fence);

  absl::btree_map<DiskId, StoredRevocation> entries_;
  uint64_t sequence_ = 0;
};

}  // namespace flowdisk::store
