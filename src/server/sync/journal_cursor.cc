#include "server/sync/journal_cursor.h"

#include <algorithm>

namespace flowdisk {
namespace {

constexpr ByteRange kCursorRange{0, kSectorBytes};

/// A cursor is the version of the only tombstone in this group, which no map has.
GroupId get_cursor_group(GroupId group) { return group | kFirstCursorGroup; }

}  // namespace

void encode_cursor(JournalCursor cursor, pb::JournalCursor* message) {
  message->set_journal_id(cursor.journal_id);
  message->set_segment(cursor.segment);
}

JournalCursor decode_cursor(const pb::JournalCursor& message) {
  return {message.journal_id(), std::min(message.segment(), kMaxSequence)};
}

JournalCursor read_cursor(const BlockStore& store, GroupId group) {
  JournalCursor cursor;
  store.visit_extents(
      get_cursor_group(group), {}, {0, kCursorRange.end()}, [&](const Extent& extent) {
        const Session& session = extent.version.session;
        cursor = {uint64_t{session.attach_epoch} << 32 | session.counter, extent.version.sequence};
        return false;
      });
  return cursor;
}

void write_cursor(BlockStore& store, GroupId group, JournalCursor cursor) {
  const Session session{static_cast<uint32_t>(cursor.journal_id >> 32),
                        static_cast<uint32_t>(cursor.journal_id)};
  store.put(
      get_cursor_group(group),
      {.range = kCursorRange, .version = {session, cursor.segment}, .kind = ExtentKind::kZero}, {});
}

void drop_cursor(BlockStore& store, GroupId group) {
  if (store.has_extents(get_cursor_group(group))) {
    store.drop_group(get_cursor_group(group));
  }
}

void drop_group_and_cursor(BlockStore& store, GroupId group) {
  drop_cursor(store, group);
  store.drop_group(group);
}

}  // namespace flowdisk
