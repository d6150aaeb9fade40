#include "server/repair/rollback_replay.h"

#include <algorithm>
#include <utility>

#include "protocol/session_codec.h"
#include "protocol/write_replay.h"
#include "server/device/index_access.h"
#include "server/layers/lacked_write.h"
#include "server/repair/rollback_repair.h"
#include "server/requests/extent_merge.h"

namespace flowdisk {
namespace {

Extent decode_write(DiskId disk, const pb::WriteReplay::Write& write) {
  return {.disk = disk,
          .range = {write.offset(), write.length()},
          .version = {decode_session(write.session()), write.sequence()},
          .kind = write.is_zero() ? ExtentKind::kZero : ExtentKind::kLost};
}

Result<> validate_write(const Extent& write, Session session) {
  if (!is_valid_range(write.range) ||
      (write.kind != ExtentKind::kZero && write.range.length > kMaxFragmentBytes) ||
      write.version.sequence == 0 || write.version.sequence > kMaxSequence ||
      write.version.session > session) {
    return make_error(ErrorCode::kInvalidArgument,
                      "invalid replayed write: offset {}, length {}, session {}.{}, sequence {}",
                      write.range.offset, write.range.length, write.version.session.attach_epoch,
                      write.version.session.counter, write.version.sequence);
  }
  return {};
}

pb::OpenReply::Status check_replay(const ServerContext& context, const std::string& host_name,
                                   const pb::OpenRequest& request) {
  const IoStatus status =
      context.access.check_session(request.disk(), decode_session(request.session()), host_name);
  if (status == IoStatus::kFenced) {
    return pb::OpenReply::FENCED;
  }
  const pb::WriteReplay& replay = request.replay();
  const bool is_current = status == IoStatus::kOk &&
                          context.maps.find_own_member(replay.group()) != nullptr &&
                          context.maps.get_map().groups(static_cast<int>(replay.group())).epoch() ==
                              replay.group_epoch();
  return is_current ? pb::OpenReply::OK : pb::OpenReply::RETRY_LATER;
}

void send_replay_reply(const ServerContext& context, RequestPermit permit,
                       const pb::OpenRequest& request, bool is_applied) {
  pb::ClientMessage message;
  pb::OpenReply& reply = *message.mutable_open_reply();
  reply.set_request_id(request.request_id());
  reply.set_map_epoch(context.maps.get_map().epoch());
  reply.set_status(check_replay(context, permit.get_connection().host_name, request));
  if (reply.status() == pb::OpenReply::OK && !is_applied) {
    reply.set_status(pb::OpenReply::RETRY_LATER);
  }
  if (reply.status() != pb::OpenReply::OK) {
    return permit.get_connection().send(MessageType::kClient, message);
  }
  // It outlasts the repair, because the host may have missed the reply to its first attempt.
  reply.set_is_rolled_back(context.rollbacks.detection_times.contains(request.disk()));
  context.store.wait_until_durable([&positions = context.positions, permit = std::move(permit),
                                    message = std::move(message)] mutable {
    positions.record_durable_write();
    const WritePosition position = positions.get_write_position();
    message.mutable_open_reply()->set_durable_sequence(position.durable_sequence);
    message.mutable_open_reply()->set_recorded_sequence(position.recorded_sequence);
    permit.get_connection().send(MessageType::kClient, message);
  });
}

/// Pinned in all layers. Requires a member of `group`. Returns false if the store has no room.
bool apply_replayed_write(const ServerContext& context, GroupId group, const Extent& write) {
  const pb::Member& member = *context.maps.find_own_member(group);
  // As for the original request, only such a member may omit a tombstone over zeros.
  const bool is_sparse = member.state() == pb::Member::COMPLETE &&
                         !context.maps.get_map().groups(static_cast<int>(group)).needs_tombstones();
  const std::vector<ByteRange> lacked_ranges = list_lacked_ranges(context, group, write);
  if (is_full_copy(member) && !lacked_ranges.empty()) {
    report_rollback(context, group, write.disk);
  }
  const auto is_older = [&](const Extent& local) { return write.version > local.version; };
  return std::ranges::all_of(
      is_sparse ? lacked_ranges : list_outdated_ranges(context, group, write),
      [&](ByteRange range) {
        Extent part = write;
        part.range = range;
        context.access.get_layers().raise_top_layer(write.disk, get_layer(range));
        context.access.get_layers().report_write({group, write.disk, range});
        return merge_extent(context.store, group, part, {}, is_older);
      });
}

}  // namespace

Result<> answer_replay(const ServerContext& context,
                       const std::shared_ptr<InboundConnection>& connection,
                       const pb::OpenRequest& request) {
  if (std::cmp_greater(request.replay().writes_size(), kMaxReplayWriteCount)) {
    return make_error(ErrorCode::kInvalidArgument, "replay has {} writes; the limit is {}",
                      request.replay().writes_size(), kMaxReplayWriteCount);
  }
  std::vector<StoredRange> ranges;
  for (const pb::WriteReplay::Write& message : request.replay().writes()) {
    const Extent write = decode_write(request.disk(), message);
    FLOWDISK_RETURN_IF_ERROR(validate_write(write, decode_session(request.session())));
    ranges.push_back({request.replay().group(), write.disk, write.range});
  }
  // A fence or a map may pass while the index is read.
  auto apply_part = [context, request, host_name = connection->host_name](size_t index,
                                                                          ByteRange part) {
    Extent write = decode_write(request.disk(), request.replay().writes(static_cast<int>(index)));
    write.range = part;
    return check_replay(context, host_name, request) == pb::OpenReply::OK &&
           apply_replayed_write(context, request.replay().group(), write);
  };
  check_pinned_parts(
      context, {.job_class = JobClass::kRebuild}, connection, std::move(ranges),
      std::move(apply_part),
      [context, request, permit = RequestPermit(connection, 0)](bool is_applied) mutable {
        send_replay_reply(context, std::move(permit), request, is_applied);
      });
  return {};
}

}  // namespace flowdisk
