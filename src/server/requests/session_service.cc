#include "server/requests/session_service.h"

#include <spdlog/spdlog.h>

#include "base/safety_rule.h"
#include "placement/map_delta.h"
#include "placement/pool_version.h"
#include "placement/unchecked_store.h"
#include "placement/unused_epoch.h"
#include "protocol/pool_id.h"
#include "protocol/session_codec.h"
#include "server/repair/rollback_replay.h"
#include "server/repair/stored_log_cache.h"
#include "server/requests/io_service.h"

namespace flowdisk {
namespace {

constexpr int kMaxRangesPerReply = 16384;

void send_open_replies(InboundConnection& connection, pb::ClientMessage message,
                       const std::vector<GroupRange>& ranges) {
  pb::OpenReply& reply = *message.mutable_open_reply();
  reply.set_status(pb::OpenReply::PARTIAL);
  for (const GroupRange& range : ranges) {
    if (reply.in_doubt_ranges_size() == kMaxRangesPerReply) {
      connection.send(MessageType::kClient, message);
      reply.clear_in_doubt_ranges();
    }
    pb::InDoubtRange& entry = *reply.add_in_doubt_ranges();
    entry.set_group(range.group);
    entry.set_offset(range.range.offset);
    entry.set_length(range.range.length);
  }
  reply.set_status(pb::OpenReply::OK);
  connection.send(MessageType::kClient, message);
}

/// A snapshot's readers have no replay log, so no rollback of this store may pass unnoticed once
/// the seal is complete. The wait holds no permit, because it would stop I/O while etcd is down.
void answer_seal(PositionRecorder& positions, const std::weak_ptr<InboundConnection>& connection,
                 const pb::ClientMessage& message) {
  const auto send_reply = [connection, message](pb::OpenReply::Status status) {
    if (const std::shared_ptr<InboundConnection> receiver = connection.lock()) {
      pb::ClientMessage reply = message;
      reply.mutable_open_reply()->set_status(status);
      receiver->send(MessageType::kClient, reply);
    }
  };
  if (!positions.wait_until_recorded(std::bind_front(send_reply, pb::OpenReply::OK))) {
    send_reply(pb::OpenReply::RETRY_LATER);
  }
}

/// Returns true for a session's first open while a group of this server may serve from a store that
/// was rolled back. The manager may have stored a batch since the last poll.
bool needs_latest_stored_log(const ServerContext& context, const pb::OpenRequest& request) {
  return request.has_stored_log() && request.stored_log().known_batch_ids().empty() &&
         std::ranges::any_of(context.maps.get_map().groups(), [&](const pb::Group& group) {
           return may_read_unchecked_store(group) &&
                  find_member(group, context.maps.get_own_id()) != nullptr;
         });
}

void answer_open(const ServerContext& context, const PeerMonitor& monitor,
                 EpochActivator& activator, const std::shared_ptr<InboundConnection>& connection,
                 const pb::OpenRequest& request) {
  pb::ClientMessage message;
  pb::OpenReply& reply = *message.mutable_open_reply();
  reply.set_request_id(request.request_id());
  reply.set_map_epoch(context.maps.get_map().epoch());
  const bool uses_layers =
      request.has_view() || request.top_layer() > 0 || request.sealed_layer() > 0;
  if (!context.maps.is_up() || (uses_layers && !is_upgrade_finalized(context.maps.get_map())) ||
      are_different_pools(request.pool_id(), context.maps.get_map().pool_id()) ||
      context.access.is_unconfirmed_takeover(request, connection->host_name,
                                             context.maps.get_map().restore_epoch())) {
    reply.set_status(pb::OpenReply::RETRY_LATER);
    connection->send(MessageType::kClient, message);
    return;
  }
  if (!request.view().is_read_only() &&
      has_unused_epoch(context.maps.get_map(), context.maps.get_own_id()) &&
      is_enforced(SafetyRule::kActivateBeforeFence)) {
    // This reply fences no group. Only a session that still has to fence one asks again.
    reply.set_map_epoch(0);
    if (context.access.check_session(request.disk(), decode_session(request.session()),
                                     connection->host_name) == IoStatus::kOk) {
      activator.request_activation();
    }
  }
  const Session previous_fence = context.store.get_fence(request.disk());
  if (const Result<> opened = context.access.open_session(request, connection->host_name);
      !opened) {
    spdlog::warn("refused to open disk {:x} for host {}: {}", request.disk(), connection->host_name,
                 opened.error().message);
    reply.set_status(pb::OpenReply::FENCED);
    if (opened.error().code == ErrorCode::kConflict) {
      encode_session(previous_fence, reply.mutable_fence());
    }
    connection->send(MessageType::kClient, message);
    return;
  }
  encode_session(previous_fence, reply.mutable_fence());
  context.access.get_history().get_limit_records().exchange_record(request, reply,
                                                                   context.loop.now());
  const pb::LayerState& layers = context.access.get_layers().get_state(request.disk());
  reply.set_top_layer(layers.top_layer());
  reply.set_sealed_layer(layers.sealed_layer());
  for (const ServerId server : monitor.list_unanswered_peers()) {
    reply.add_unanswered_servers(server);
  }
  const Session session = decode_session(request.session());
  if (previous_fence == session) {
    encode_session(context.access.get_history().get_predecessor(request.disk()),
                   reply.mutable_predecessor());
    for (const uint64_t incarnation : monitor.list_sole_answered_incarnations()) {
      reply.add_sole_answered_incarnations(incarnation);
    }
  }
  if (previous_fence != Session{} && context.access.is_first_session(request.disk(), session)) {
    reply.set_first_open_incarnation(context.maps.get_incarnation());
  }
  auto finish = [context, permit = RequestPermit(connection, 0), request,
                 weak_connection = std::weak_ptr(connection), message = std::move(message),
                 ranges = context.store.list_in_doubt(request.disk(), session)] mutable {
    if (request.has_stored_log()) {
      context.stored_logs.add_batches(request, permit.get_connection().host_name,
                                      context.maps.get_own_id(), *message.mutable_open_reply());
    }
    context.positions.record_durable_write();
    if (request.sealed_layer() > 0) {
      answer_seal(context.positions, weak_connection, message);
    } else {
      send_open_replies(permit.get_connection(), message, ranges);
    }
  };
  Task send = [&store = context.store, finish = std::move(finish)] mutable {
    is_enforced(SafetyRule::kOpenAfterDurable) ? store.wait_until_durable(std::move(finish))
                                               : finish();
  };
  if (needs_latest_stored_log(context, request)) {
    context.stored_logs.wait_for_poll(std::move(send));
  } else {
    send();
  }
}

void answer_ping(const ServerContext& context, InboundConnection& connection,
                 const pb::Ping& ping) {
  for (const pb::Watermark& watermark : ping.watermarks()) {
    const Session session = decode_session(watermark.session());
    if (watermark.sequence() <= kMaxSequence &&
        context.access.may_write(watermark.disk(), session, connection.host_name)) {
      context.access.get_history().advance_watermark(watermark.disk(),
                                                     {session, watermark.sequence()});
      if (watermark.acknowledged_end() > 0 &&
          std::ranges::is_sorted(watermark.pending_sequences())) {
        context.store.confirm_writes(watermark.disk(), {session, watermark.acknowledged_end()},
                                     {watermark.pending_sequences().data(),
                                      static_cast<size_t>(watermark.pending_sequences_size())});
      }
    }
  }
  if (ping.has_unsaved_writes() &&
      context.access.get_owner_name(ping.unsaved_writes().disk()) == connection.host_name) {
    context.stored_logs.store_batch(ping.unsaved_writes(), connection.host_name,
                                    context.access.get_secret());
  }
  pb::ClientMessage reply = create_notice(context);
  // On a direct route, the host has checked the server's certificate.
  if (connection.channel->get_peer().role != Role::kHost) {
    reply.mutable_notice()->set_server_name(context.maps.get_own_entry().name());
  }
  if (is_upgrade_finalized(context.maps.get_map())) {
    reply.mutable_notice()->set_recorded_sequence(
        context.positions.get_write_position().recorded_sequence);
    reply.mutable_notice()->set_incarnation(context.maps.get_incarnation());
  }
  const size_t data_bytes = std::min<size_t>(ping.reply_data_bytes(), kMaxFragmentBytes);
  connection.send(
      MessageType::kClient, reply,
      data_bytes > 0 ? Payload::create(Buffer::allocate_zeroed(data_bytes)) : Payload());
}

}  // namespace

Result<> answer_client_message(const ServerContext& context, const PeerMonitor& monitor,
                               EpochActivator& activator,
                               const std::shared_ptr<InboundConnection>& connection,
                               const pb::ClientMessage& message) {
  const Role role = connection->channel->get_peer().role;
  const bool is_host = !connection->host_name.empty();
  if (message.has_map_request() && (is_host || role == Role::kManager || role == Role::kAdmin)) {
    pb::ClientMessage reply;
    pb::MapReply& map_reply = *reply.mutable_map_reply();
    // A host may take its pool from the first map that it gets.
    if (!is_host || context.maps.is_pool_confirmed()) {
      map_reply = encode_map_reply(context.maps.get_map(), message.map_request().known_epoch());
    }
    connection->send(MessageType::kClient, reply);
  } else if (is_host && message.open_request().has_replay()) {
    return answer_replay(context, connection, message.open_request());
  } else if (is_host && message.has_open_request()) {
    answer_open(context, monitor, activator, connection, message.open_request());
  } else if (is_host && message.has_ping()) {
    answer_ping(context, *connection, message.ping());
  } else {
    return make_error(ErrorCode::kPermissionDenied, "this peer may not send client message {}",
                      static_cast<int>(message.body_case()));
  }
  return {};
}

pb::ClientMessage create_notice(const ServerContext& context) {
  pb::ClientMessage message;
  message.mutable_notice()->set_map_epoch(context.maps.get_map().epoch());
  message.mutable_notice()->set_refuses_new_data(context.data_limit.is_reached());
  message.mutable_notice()->set_queue_delay_us(context.queue_delay.get_delay() / 1us);
  message.mutable_notice()->set_queue_resource(context.queue_delay.get_resource());
  message.mutable_notice()->set_is_saturated(context.load.is_saturated());
  return message;
}

}  // namespace flowdisk
