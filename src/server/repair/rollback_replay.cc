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

/// Authorizes a change of the layered `range` like the host's original request.
IoStatus check_change(const ServerContext& context, const std::string& host_name,
                      const pb::OpenRequest& request, ByteRange range) {
  return context.rollbacks.check_request({.disk = request.disk(),
                                          .group_epoch = request.replay().group_epoch(),
                                          .offset = range.offset,
                                          .length = range.length,
                                          .session = decode_session(request.session()),
                                          .group = request.replay().group(),
                                          .operation = Operation::kZero},
                                         host_name);
}

/// Returns `range` in the lowest layer of `disk` that is not sealed.
ByteRange move_to_unsealed_layer(const ServerContext& context, DiskId disk, ByteRange range) {
  const uint32_t layer = context.access.get_layers().get_table(disk).sealed_layer();
  return move_to_layer(strip_layer(range), std::min<uint32_t>(layer, kMaxLayer));
}

pb::OpenReply::Status check_replay(const ServerContext& context, const std::string& host_name,
                                   const pb::OpenRequest& request) {
  if (std::cmp_greater_equal(request.replay().group(), context.maps.get_map().groups_size())) {
    return pb::OpenReply::RETRY_LATER;
  }
  switch (check_change(context, host_name, request,
                       move_to_unsealed_layer(context, request.disk(), {}))) {
    case IoStatus::kOk:
      return pb::OpenReply::OK;
    case IoStatus::kFenced:
      return pb::OpenReply::FENCED;
    default:
      return pb::OpenReply::RETRY_LATER;
  }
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
    // A host answers a refusal in its own map epoch with an open. That of an open session would
    // activate an unused epoch, and the group would then need this server.
    if (context.access.check_session(request.disk(), decode_session(request.session()),
                                     permit.get_connection().host_name) == IoStatus::kOk) {
      reply.set_map_epoch(0);
    }
    return permit.get_connection().send(MessageType::kClient, message);
  }
  // For a host of 0.3.0. It outlasts the repair, because that host may have missed an earlier
  // reply.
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
  if (check_replay(context, connection->host_name, request) != pb::OpenReply::OK) {
    send_replay_reply(context, RequestPermit(connection, 0), request, /*is_applied=*/false);
    return {};
  }
  // A fence, a seal or a map may pass while the index is read.
  auto apply_part = [context, request, host_name = connection->host_name](size_t index,
                                                                          ByteRange part) {
    Extent write = decode_write(request.disk(), request.replay().writes(static_cast<int>(index)));
    write.range = part;
    IoStatus status = check_change(context, host_name, request, part);
    // A seal may precede an honest replay (STALE-36), and `kSealed` precedes the group's checks.
    if (status == IoStatus::kSealed) {
      status = check_change(context, host_name, request,
                            move_to_unsealed_layer(context, write.disk, part));
    }
    return status == IoStatus::kOk &&
           (get_layer(part) < context.access.get_layers().get_table(write.disk).replayed_layer() ||
            apply_replayed_write(context, request.replay().group(), write));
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
