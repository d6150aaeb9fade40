#include "server/sync/cursor_keeper.h"

#include <map>

#include "base/safety_rule.h"
#include "placement/pool_version.h"
#include "server/sync/range_copier.h"

namespace flowdisk {
namespace {

constexpr Duration kWriteDelay = 20ms;
/// Lets a new map reach the partner.
constexpr Duration kMapDelay = 20ms;
constexpr ByteRange kCursorRange{0, kSectorBytes};

/// A cursor is the version of the only tombstone in this group, which no map has.
GroupId get_cursor_group(GroupId group) { return group | kFirstCursorGroup; }

void write_cursor(BlockStore& store, GroupId group, JournalCursor cursor) {
  const Session session{static_cast<uint32_t>(cursor.journal_id >> 32),
                        static_cast<uint32_t>(cursor.journal_id)};
  store.put(
      get_cursor_group(group),
      {.range = kCursorRange, .version = {session, cursor.segment}, .kind = ExtentKind::kZero}, {});
}

}  // namespace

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

void drop_group_and_cursor(BlockStore& store, GroupId group) {
  if (store.has_extents(get_cursor_group(group))) {
    store.drop_group(get_cursor_group(group));
  }
  store.drop_group(group);
}

void encode_cursor(JournalCursor cursor, pb::JournalCursor* message) {
  message->set_journal_id(cursor.journal_id);
  message->set_segment(cursor.segment);
}

JournalCursor decode_cursor(const pb::JournalCursor& message) {
  return {message.journal_id(), std::min(message.segment(), kMaxSequence)};
}

CursorKeeper::CursorKeeper(const ServerContext& context, PeerLinks& links)
    : context_(context), links_(links) {
  request_timer_.start_after(kCursorInterval);
}

void CursorKeeper::handle_map() {
  const pb::ClusterMap& map = context_.maps.get_map();
  for (GroupId group = 0; std::cmp_less(group, map.groups_size()); ++group) {
    if (map.groups(static_cast<int>(group)).revision() > map_epoch_ && find_partner(group)) {
      request_timer_.start_no_later_than(context_.loop.now() + kMapDelay);
    }
  }
  map_epoch_ = map.epoch();
}

std::optional<ServerId> CursorKeeper::find_partner(GroupId group) const {
  const pb::Member* own_member = context_.maps.find_own_member(group);
  if (own_member == nullptr || (own_member->state() != pb::Member::COMPLETE &&
                                is_enforced(SafetyRule::kStoreCursorWhileComplete))) {
    return std::nullopt;
  }
  const pb::Group& state = context_.maps.get_map().groups(static_cast<int>(group));
  for (const pb::Member& member : state.members()) {
    if (&member != own_member && member.state() == pb::Member::COMPLETE &&
        is_home_server(state, member.server()) && is_home_server(state, own_member->server())) {
      return member.server();
    }
  }
  return std::nullopt;
}

void CursorKeeper::request_cursors() {
  request_timer_.start_after(kCursorInterval);
  const pb::ClusterMap& map = context_.maps.get_map();
  if (!is_upgrade_finalized(map)) {
    return;
  }
  std::map<ServerId, pb::SyncRequest> requests;
  for (GroupId group = 0; std::cmp_less(group, map.groups_size()); ++group) {
    const std::optional<ServerId> partner = find_partner(group);
    if (partner && !partners_with_request_.contains(*partner)) {
      pb::GroupCursor& entry = *requests[*partner].mutable_cursors()->add_stored_cursors();
      encode_group_epoch({group, map.groups(static_cast<int>(group)).epoch()},
                         entry.mutable_group());
      encode_cursor(read_cursor(context_.store, group), entry.mutable_cursor());
    }
  }
  for (auto& [partner, request] : requests) {
    partners_with_request_.insert(partner);
    links_.send_sync_request(
        partner, std::move(request),
        lifetime_.guard([this, partner](const pb::SyncReply& reply, const Buffer&) {
          handle_reply(partner, reply);
        }));
  }
}

void CursorKeeper::handle_reply(ServerId partner, const pb::SyncReply& reply) {
  partners_with_request_.erase(partner);
  for (const pb::GroupCursor& entry : reply.cursors()) {
    const GroupId group = entry.group().group();
    const JournalCursor cursor = decode_cursor(entry.cursor());
    if (find_partner(group) == partner && cursor != read_cursor(context_.store, group)) {
      received_cursors_[group] = {entry.group().epoch(), cursor};
      write_timer_.start_no_later_than(context_.loop.now() + kWriteDelay);
    }
  }
}

void CursorKeeper::write_cursors() {
  for (const auto& [group, received] : std::exchange(received_cursors_, {})) {
    if (find_partner(group) && context_.store.can_accept(ExtentKind::kZero) &&
        context_.maps.get_map().groups(static_cast<int>(group)).epoch() == received.group_epoch) {
      write_cursor(context_.store, group, received.cursor);
    }
  }
}

}  // namespace flowdisk
