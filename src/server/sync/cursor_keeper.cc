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
/// After a change, the partner issues the segment that has it, and then starts an empty one.
constexpr int kRoundCountAfterChange = 4;

}  // namespace

CursorKeeper::CursorKeeper(const ServerContext& context, PeerLinks& links)
    : context_(context), links_(links) {
  request_timer_.start_after(kCursorInterval);
}

void CursorKeeper::handle_map() {
  const pb::ClusterMap& map = context_.maps.get_map();
  if (!is_upgrade_finalized(map) || !context_.maps.is_up()) {
    return;
  }
  for (GroupId group = 0; std::cmp_less(group, map.groups_size()); ++group) {
    if (map.groups(static_cast<int>(group)).revision() > map_epoch_ && find_partner(group)) {
      remaining_round_counts_[group] = kRoundCountAfterChange;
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
  return find_complete_home_partner(context_.maps.get_map().groups(static_cast<int>(group)),
                                    own_member->server());
}

void CursorKeeper::request_cursors() {
  request_timer_.start_after(kCursorInterval);
  const pb::ClusterMap& map = context_.maps.get_map();
  for (const GroupId group : context_.journal.take_changed_groups()) {
    remaining_round_counts_[group] = kRoundCountAfterChange;
  }
  absl::erase_if(remaining_round_counts_, [this](const auto& entry) {
    return entry.second == 0 || !find_partner(entry.first);
  });
  std::map<ServerId, pb::SyncRequest> requests;
  for (auto& [group, round_count] : remaining_round_counts_) {
    if (const ServerId partner = *find_partner(group); !partners_with_request_.contains(partner)) {
      --round_count;
      pb::GroupCursor& entry = *requests[partner].mutable_cursors()->add_stored_cursors();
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
    // The comparison of an empty group costs only the missed writes, so it needs no cursor.
    if (find_partner(group) && context_.store.has_extents(group) &&
        context_.store.can_accept(ExtentKind::kZero) &&
        context_.maps.get_map().groups(static_cast<int>(group)).epoch() == received.group_epoch) {
      write_cursor(context_.store, group, received.cursor);
    }
  }
}

}  // namespace flowdisk
