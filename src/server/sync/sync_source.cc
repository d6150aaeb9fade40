#include "server/sync/sync_source.h"

#include "base/safety_rule.h"
#include "placement/map_transitions.h"
#include "protocol/session_codec.h"
#include "server/device/index_access.h"
#include "server/layers/extent_page.h"
#include "server/requests/extent_merge.h"
#include "server/requests/merged_scan.h"
#include "server/sync/change_journal.h"
#include "server/sync/fence_transfer.h"

namespace flowdisk {
namespace {

/// Twice the requester's page, so that a page that this store has split more finely still fits.
constexpr size_t kMaxScanExtents = 1024;
constexpr size_t kMaxChangedRangeCount = 1024;

struct FetchOutcome {
  pb::SyncReply reply;
  Buffer data;
};

/// In the requester's group epoch, every write that this server accepts also goes to the requester.
bool can_serve(const ServerContext& context, const pb::GroupEpoch& group) {
  return context.maps.find_own_member(group.group()) != nullptr &&
         (context.maps.get_map().groups(group.group()).epoch() == group.epoch() ||
          !is_enforced(SafetyRule::kCheckSourceEpoch));
}

/// Returns false if the map would take this store for a replaced or rolled-back one.
bool has_recorded_store(const ServerContext& context) {
  const pb::ServerEntry& entry = context.maps.get_own_entry();
  const StorePosition position = context.positions.get_recovered_position();
  return context.maps.has_joined() ||
         (entry.store_id() == context.store.get_store_id() &&
          !position.is_behind(get_store_position(entry)) && context.positions.is_loaded() &&
          !position.is_behind(context.positions.get_recorded_position()));
}

void send_reply(const RequestPermit& permit, uint64_t id, pb::SyncReply reply, Buffer data = {}) {
  reply.set_id(id);
  pb::PeerMessage message;
  *message.mutable_sync_reply() = std::move(reply);
  permit.get_connection().send(MessageType::kPeer, message, Payload::create(std::move(data)));
}

pb::SyncReply create_unavailable_reply() {
  pb::SyncReply reply;
  reply.set_status(pb::SyncReply::UNAVAILABLE);
  return reply;
}

pb::SyncReply list_fences(const ServerContext& context, const pb::FenceRequest& request) {
  pb::SyncReply reply;
  for (const pb::GroupEpoch& group : request.groups()) {
    if (can_serve(context, group)) {
      *reply.add_groups() = group;
      reply.add_group_bytes(context.store.get_group_bytes(group.group()));
    }
  }
  if (!reply.groups().empty()) {
    encode_fences(context.access.get_history(), request, reply);
  }
  return reply;
}

pb::SyncReply issue_cursors(const ServerContext& context, const pb::CursorRequest& request) {
  pb::SyncReply reply;
  for (const pb::GroupCursor& stored : request.stored_cursors()) {
    if (!can_serve(context, stored.group())) {
      continue;
    }
    if (const std::optional<JournalCursor> cursor =
            context.journal.issue_cursor(stored.group().group(), decode_cursor(stored.cursor()))) {
      pb::GroupCursor& entry = *reply.add_cursors();
      *entry.mutable_group() = stored.group();
      encode_cursor(*cursor, entry.mutable_cursor());
    }
  }
  return reply;
}

pb::SyncReply list_changes(const ServerContext& context, const pb::ChangeRequest& request) {
  if (!can_serve(context, request.group())) {
    return create_unavailable_reply();
  }
  pb::SyncReply reply;
  const std::optional<std::vector<StoredRange>> ranges =
      context.journal.list_changes(request.group().group(), decode_cursor(request.cursor()),
                                   decode_key(request.start()), kMaxChangedRangeCount);
  if (!ranges) {
    reply.set_status(pb::SyncReply::UNKNOWN_CURSOR);
    return reply;
  }
  for (const auto& [group, disk, range] : *ranges) {
    pb::ChangedRange& change = *reply.add_changed_ranges();
    change.set_disk(disk);
    change.set_offset(range.offset);
    change.set_length(range.length);
  }
  encode_key(
      ranges->empty() ? kLastExtentKey : ExtentKey{ranges->back().disk, ranges->back().range.end()},
      reply.mutable_end());
  return reply;
}

/// Returns nothing if the keys do not suit the request's purpose.
std::optional<KeyRange> find_scanned_range(const pb::ScanRequest& request) {
  const KeyRange keys{request.group().group(), decode_key(request.start()),
                      decode_key(request.end())};
  if (keys.start >= keys.end) {
    return std::nullopt;
  }
  if (request.purpose() == pb::ScanRequest::MERGED_READ) {
    const LayerSpan span{keys.start.disk, get_layer(keys.start.offset),
                         get_layer(keys.end.offset - 1)};
    const ByteRange range{
        keys.start.offset % kMaxDiskBytes,
        keys.end.offset - move_to_layer({keys.start.offset}, span.last_layer).offset};
    return keys.start.disk == keys.end.disk && is_valid_range(range)
               ? std::optional(span.get_keys(keys.group, range))
               : std::nullopt;
  }
  return request.purpose() == pb::ScanRequest::HIDDEN_EXTENTS ||
                 std::max(keys.start.offset, keys.end.offset) <= kMaxDiskBytes
             ? std::optional(keys)
             : std::nullopt;
}

/// The result's `end` is in the form of the request's keys.
ExtentPage list_scanned_extents(const ServerContext& context, const pb::ScanRequest& request,
                                const KeyRange& keys) {
  if (request.purpose() != pb::ScanRequest::HIDDEN_EXTENTS) {
    ExtentPage page = list_extent_page(context.store, keys, kMaxScanExtents);
    if (request.purpose() == pb::ScanRequest::MERGED_READ) {
      page.end.offset += keys.last_layer * kMaxDiskBytes;
    }
    return page;
  }
  ExtentPage page{.end = keys.end};
  visit_hidden_extents(context, keys.group, keys.start, [&](const Extent& extent) {
    if (page.extents.size() == kMaxScanExtents) {
      page.end = {extent.disk, extent.range.offset};
      return false;
    }
    page.extents.push_back(extent);
    return true;
  });
  return page;
}

/// Pinned. The reply ends with `keys` at the latest.
pb::SyncReply scan_extents(const ServerContext& context, const pb::ScanRequest& request,
                           const KeyRange& keys) {
  if (!can_serve(context, request.group())) {
    return create_unavailable_reply();
  }
  pb::SyncReply reply;
  const auto [extents, end] = list_scanned_extents(context, request, keys);
  uint64_t digest = 0;
  for (const Extent& extent : extents) {
    digest += compute_extent_digest(extent);
  }
  encode_key(end, reply.mutable_end());
  if (end == decode_key(request.end()) && digest == request.digest()) {
    reply.set_status(pb::SyncReply::EQUAL);
    return reply;
  }
  for (const Extent& extent : extents) {
    pb::Extent* message = reply.add_extents();
    encode_extent(extent, message);
    message->set_is_never_hidden(request.purpose() == pb::ScanRequest::MERGED_READ &&
                                 extent.is_in_doubt && !may_be_hidden(context, keys.group, extent));
  }
  return reply;
}

/// A scan's reply must not reveal a write that a crash could still undo.
void send_durable_reply(const ServerContext& context, RequestPermit permit, uint64_t id,
                        pb::SyncReply reply) {
  context.store.wait_until_durable(
      [permit = std::move(permit), id, reply = std::move(reply)]() mutable {
        send_reply(permit, id, std::move(reply));
      });
}

using ReplyCallback = Callback<void(pb::SyncReply)>;

/// Completes `reply` with the result of the offers in `request`.
void answer_offers(const ServerContext& context,
                   const std::shared_ptr<InboundConnection>& connection,
                   const pb::ScanRequest& request, pb::SyncReply reply, ReplyCallback on_done) {
  const std::optional<ServerId> sender =
      find_server(context.maps.get_map(), connection->channel->get_peer().name);
  if (!sender) {
    reply.set_lacks_offered_extent(true);
    return on_done(std::move(reply));
  }
  std::vector<Extent> extents;
  std::vector<StoredRange> ranges;
  auto offers = request.offered_extents();
  offers.MergeFrom(request.offered_doubts());
  for (const pb::Extent& message : offers) {
    if (is_valid_extent(message)) {
      const Extent& extent = extents.emplace_back(decode_extent(message));
      ranges.push_back({request.group().group(), extent.disk, extent.range});
    }
  }
  const auto lacks_extent = std::make_shared<bool>(false);
  auto offer_part = [=, group = request.group()](size_t index, ByteRange part) {
    if (!can_serve(context, group)) {
      return false;
    }
    Extent offered = extents[index];
    offered.range = part;
    *lacks_extent |= context.rollbacks.handle_offer(*sender, group, offered);
    return true;
  };
  check_pinned_parts(context, {.job_class = JobClass::kRebuild}, connection, std::move(ranges),
                     std::move(offer_part),
                     [lacks_extent, reply = std::move(reply),
                      on_done = std::move(on_done)](bool is_complete) mutable {
                       reply.set_lacks_offered_extent(*lacks_extent || !is_complete);
                       on_done(std::move(reply));
                     });
}

void answer_scan(const ServerContext& context, const std::shared_ptr<InboundConnection>& connection,
                 const pb::ScanRequest& request, const KeyRange& range, ReplyCallback on_done) {
  // The extents in doubt need no pin.
  if (request.purpose() == pb::ScanRequest::HIDDEN_EXTENTS ||
      !can_serve(context, request.group())) {
    return on_done(scan_extents(context, request, range));
  }
  pin_range(context, {.job_class = JobClass::kRebuild}, connection, {range, kMaxScanExtents},
            [context, connection, request,
             on_done = std::move(on_done)](const Result<RangePin>& pin) mutable {
              if (!pin || !connection->channel) {
                return on_done(create_unavailable_reply());
              }
              pb::SyncReply reply = scan_extents(context, request, pin->range);
              if ((request.offered_extents().empty() && request.offered_doubts().empty()) ||
                  reply.status() == pb::SyncReply::UNAVAILABLE) {
                return on_done(std::move(reply));
              }
              answer_offers(context, connection, request, std::move(reply), std::move(on_done));
            });
}

Version get_requested_version(const pb::FetchRequest& request) {
  return {decode_session(request.session()), request.sequence()};
}

void list_fetched_extents(const BlockStore& store, const pb::FetchRequest& request,
                          pb::SyncReply& reply) {
  const GroupId group = request.group().group();
  const ByteRange range{request.offset(), request.length()};
  reply.clear_extents();
  reply.clear_retained_extents();
  const auto add_extent = [&](const Extent& extent) {
    if (!request.has_session() || extent.version == get_requested_version(request)) {
      encode_extent(extent, reply.add_extents());
    }
    return true;
  };
  store.visit_extents(group, {request.disk(), range.offset}, {request.disk(), range.end()},
                      add_extent);
  for (const Extent& extent : store.list_retained(group, request.disk(), range)) {
    if (request.has_session()) {
      add_extent(extent);
    } else if (request.lists_retained()) {
      encode_extent(extent, reply.add_retained_extents());
    }
  }
}

void fetch_range(const ServerContext& context, const pb::FetchRequest& request,
                 const Result<RangePin>& pin, Callback<void(FetchOutcome)> on_done) {
  if (!pin || (!request.is_repair() && !can_serve(context, request.group()))) {
    return on_done({create_unavailable_reply()});
  }
  const GroupId group = request.group().group();
  const ByteRange range{request.offset(), request.length()};
  if (request.is_awaited() || !request.client_request().empty()) {
    context.store.recheck_errors(group, request.disk(), range);
  }
  pb::SyncReply reply;
  reply.set_has_unconfirmed_error(
      context.store.has_unconfirmed_errors(group, request.disk(), range));
  reply.set_map_epoch(has_recorded_store(context) ? context.maps.get_map().epoch() : 0);
  list_fetched_extents(context.store, request, reply);
  auto on_read = [context, request, reply = std::move(reply),
                  on_done = std::move(on_done)](const Result<Buffer>& data) mutable {
    reply.set_status(data ? pb::SyncReply::OK : pb::SyncReply::CORRUPT);
    if (!data) {
      // The read has found which blocks are lost.
      list_fetched_extents(context.store, request, reply);
    }
    // A block that was listed as lost after a media error may have become readable.
    for (pb::Extent& extent : *reply.mutable_extents()) {
      if (data && extent.kind() == std::to_underlying(ExtentKind::kLost)) {
        extent.set_kind(std::to_underlying(ExtentKind::kData));
      }
    }
    on_done({std::move(reply), data.value_or(Buffer())});
  };
  if (request.has_session()) {
    context.store.read_version(group, request.disk(), range, get_requested_version(request),
                               std::move(on_read));
  } else {
    context.store.read(group, request.disk(), range, std::move(on_read));
  }
}

JobTag create_fetch_tag(const ServerContext& context, const pb::FetchRequest& fetch) {
  IoRequest read{};
  if (fetch.client_request().size() != sizeof(read) || !can_serve(context, fetch.group())) {
    return {.job_class = fetch.is_urgent() ? JobClass::kRebuild : JobClass::kRebalance,
            .units = count_device_units(Operation::kRead, fetch.length())};
  }
  std::memcpy(&read, fetch.client_request().data(), sizeof(read));
  read.operation = Operation::kRead;
  read.group = fetch.group().group();
  read.length = fetch.length();
  read.weight = std::max<uint16_t>(read.weight, 1);
  return create_job_tag(read, false, context.loop.now());
}

}  // namespace

Result<> answer_sync_request(const ServerContext& context,
                             const std::shared_ptr<InboundConnection>& connection,
                             const pb::SyncRequest& request) {
  if (request.has_fences()) {
    send_durable_reply(context, {connection, kMaxFragmentBytes}, request.id(),
                       list_fences(context, request.fences()));
    return {};
  }
  if (request.has_cursors() || request.has_changes()) {
    send_reply({connection, 0}, request.id(),
               request.has_cursors() ? issue_cursors(context, request.cursors())
                                     : list_changes(context, request.changes()));
    return {};
  }
  if (const std::optional<KeyRange> range = find_scanned_range(request.scan())) {
    answer_scan(context, connection, request.scan(), *range,
                [context, permit = RequestPermit(connection, kMaxFragmentBytes),
                 id = request.id()](pb::SyncReply reply) mutable {
                  send_durable_reply(context, std::move(permit), id, std::move(reply));
                });
    return {};
  }
  const pb::FetchRequest& fetch = request.fetch();
  if (!is_valid_range({fetch.offset(), fetch.length()}) || fetch.length() > kMaxFragmentBytes) {
    return make_error(ErrorCode::kInvalidArgument, "sync request {} has an invalid range",
                      request.id());
  }
  context.device.submit(
      create_fetch_tag(context, fetch),
      std::make_unique<PinnedCallbackJob<FetchOutcome>>(
          connection, context.store,
          create_pin_request(
              {fetch.group().group(), fetch.disk(), {fetch.offset(), fetch.length()}}),
          std::bind_front(fetch_range, context, fetch),
          [permit = RequestPermit(connection, fetch.length()),
           id = request.id()](FetchOutcome outcome) {
            send_reply(permit, id, std::move(outcome.reply), std::move(outcome.data));
          }));
  return {};
}

}  // namespace flowdisk
