// A position in the journal of another server (server/sync/change_journal.h), and its stored form.
#pragma once

#include "protocol/peer.pb.h"
#include "store/block_store.h"

namespace flowdisk {

struct JournalCursor {
  /// Random for each journal, and not 0.
  uint64_t journal_id = 0;
  uint64_t segment = 0;

  bool operator==(const JournalCursor&) const = default;
};

void encode_cursor(JournalCursor cursor, pb::JournalCursor* message);
JournalCursor decode_cursor(const pb::JournalCursor& message);

/// Returns the default cursor if the store has none.
JournalCursor read_cursor(const BlockStore& store, GroupId group);
/// Requires `can_accept(ExtentKind::kZero)`.
void write_cursor(BlockStore& store, GroupId group, JournalCursor cursor);
/// Does nothing without a cursor.
void drop_cursor(BlockStore& store, GroupId group);
/// Drops the cursor first, because it describes the group's data.
void drop_group_and_cursor(BlockStore& store, GroupId group);

}  // namespace flowdisk
