#include "nbd/client.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/byte_prefix.h"

namespace flowdisk::nbd {
namespace {

/// The payload of a refused write is skipped up to this size; a longer one ends the connection.
constexpr uint64_t kMaxSkippedPayloadBytes = 2 * kMaxRequestBytes;
constexpr uint64_t kBlockStatusMemoryBytes = 1 * kMiB;
/// No event announces a stall, or memory that another export has released.
constexpr Duration kMemoryCheckInterval = 100ms;
/// The allocation of a queued buffer, and its entry in the connection's queue.
constexpr uint64_t kQueuedPieceBytes = 256;
/// Above what the kernel holds of a Unix socket's unread replies.
constexpr uint64_t kMaxSocketBytes = 4 * kMiB;
constexpr uint64_t kMinStatusSpanBytes = 1 * kMiB;
constexpr uint64_t kStatusSpanGrowthFactor = 8;

uint64_t count_memory_bytes(Operation operation, uint64_t length) {
  if (operation == Operation::kBlockStatus) {
    return kBlockStatusMemoryBytes;
  }
  return has_data(operation) ? length : 0;
}

/// A flush has no length.
bool is_write(const frontend::Request& request) {
  return changes_data(request.operation) && request.range.length > 0;
}

ReplyCost get_reply_cost(const frontend::Request& request) {
  const uint64_t length = request.range.length;
  // A flush has no length, and costs nothing.
  return has_data(request.operation) ? ReplyCost{count_units(length), length}
                                     : ReplyCost{.units = length > 0 ? 1U : 0U};
}

Errno get_errno(ErrorCode code) {
  switch (code) {
    case ErrorCode::kPermissionDenied:
      return Errno::kPermission;
    case ErrorCode::kNoSpace:
      return Errno::kNoSpace;
    default:
      return Errno::kIo;
  }
}

Operation get_operation(Command command) {
  switch (command) {
    case Command::kRead:
      return Operation::kRead;
    case Command::kWrite:
      return Operation::kWrite;
    case Command::kBlockStatus:
      return Operation::kBlockStatus;
    default:
      return Operation::kZero;
  }
}

/// Gives each sector of a write the data of the latest write to it that may have taken effect.
void share_run_payloads(std::span<LoggedRequest> requests) {
  std::vector<frontend::Access> accesses;
  for (const auto& [slot, header, payload, received_bytes] : requests) {
    const bool is_missing =
        header.command == Command::kFlush ||
        (header.command == Command::kWrite && (payload.empty() || received_bytes < payload.size()));
    accesses.push_back(is_missing ? frontend::Access{}
                                  : frontend::Access{get_operation(header.command), header.range});
  }
  const auto later_writes = frontend::find_later_writes(accesses);
  for (size_t index = 0; index < requests.size(); ++index) {
    frontend::SectorOverlay overlay(accesses[index].range);
    for (const auto& [later_index, range] : later_writes[index]) {
      const uint64_t offset = range.offset - accesses[later_index].range.offset;
      overlay.add_source(range, requests[later_index].payload.span().subspan(offset));
    }
    requests[index].payload = overlay.fill_remaining_sectors(requests[index].payload);
  }
}

}  // namespace

Client::Client(std::unique_ptr<Connection> connection, std::unique_ptr<InflightLog> log,
               const InheritedState& inherited, ExportContext& context)
    : frontend::Client(
          context.loop, context.registry,
          {.protocol = frontend::Protocol::kNbd,
           .process = connection->get_peer().name,
           .transferred_rank =
               inherited.phase != Phase::kNew ? std::optional(inherited.rank) : std::nullopt,
           .has_written = inherited.has_written}),
      context_(context),
      connection_(std::move(connection)),
      log_(std::move(log)),
      features_(inherited.handshake.features),
      memory_(frontend::kMaxConnectionBytes, frontend::kGuaranteedConnectionBytes, context.memory),
      progress_time_(context.loop.now()) {
  connection_->set_handler(*this);
  if (inherited.phase <= Phase::kHandshake) {
    handshake_ = std::make_unique<Handshake>([this](ByteSpan bytes) { send_piece(bytes); },
                                             context.description, inherited.handshake);
  }
}

void Client::start_serving(InheritedState inherited) {
  if (inherited.phase == Phase::kNew) {
    handshake_->send_greeting();
    if (log_) {
      log_->store_rank(get_rank());
      log_->record_handshake(0, handshake_->get_progress(), Phase::kHandshake);
      queue_logged_output();
    }
    return;
  }
  queue_logged_output();
  const bool has_inherited_replies = has_unread_replies();
  if (has_inherited_replies) {
    write_reply_end_ = sent_bytes_;
  }
  const std::deque<ReplyCost> unseen_replies = log_->get_unseen_replies();
  share_run_payloads(inherited.requests);
  for (LoggedRequest& request : inherited.requests) {
    restore_request(std::move(request));
  }
  update_memory_usage();
  if (inherited.phase == Phase::kDisconnecting) {
    begin_disconnect();
  } else {
    handle_data(inherited.input);
  }
  // These follow the repeated requests, each of which the backend takes for a sign of a read reply.
  for (const ReplyCost& cost : unseen_replies) {
    if (has_inherited_replies && cost.units > 0) {
      context_.registry.get_backend().record_inherited_reply(*this, cost.units, cost.bytes);
    }
  }
}

void Client::restore_request(LoggedRequest request) {
  incoming_header_ = request.header;
  incoming_tag_ = request.slot;
  incoming_data_ = std::move(request.payload);
  incoming_error_ = validate_request(request.header, context_.description, features_);
  const uint64_t payload_bytes = count_payload_bytes(request.header);
  if (incoming_error_) {
    incoming_data_ = {};
  } else if (incoming_data_.size() != payload_bytes) {
    incoming_error_ = {Errno::kNoSpace, "the write exceeded the export size at its arrival"};
  }
  request_bytes_ += count_incoming_bytes();
  state_ = State::kPayload;
  received_bytes_ = request.received_bytes;
  if (received_bytes_ == payload_bytes) {
    submit_request(/*is_repetition=*/true);
  }
}

bool Client::has_unread_replies() const {
  const bool has_unread_bytes = connection_ && connection_->has_undelivered_bytes();
  if (!has_unread_bytes) {
    write_reply_end_.reset();
    if (log_) {
      log_->remove_unseen_replies(log_->get_unseen_replies().size());
    }
  }
  return has_unread_bytes;
}

bool Client::has_unconfirmed_writes() const {
  // The resends of any other connection fail.
  return is_writer() && (write_count_ > 0 || (has_unread_replies() && write_reply_end_ &&
                                              sent_bytes_ - connection_->get_queued_bytes() <
                                                  *write_reply_end_ + kMaxSocketBytes));
}

void Client::deliver_success(const frontend::Request& request, std::span<Buffer> data) {
  if (connection_) {
    send_piece(encode_success_reply(get_cookie(request.tag), request, features_).get_bytes());
    for (Buffer& piece : data) {
      send_piece(std::move(piece));
    }
    finish_reply(request.tag, get_reply_cost(request));
  }
  release_request(request);
}

void Client::deliver_block_status(const frontend::Request& request,
                                  std::span<const ByteRange> allocated_ranges) {
  const std::vector<Extent> extents = list_extents(request, allocated_ranges);
  status_span_bytes_[request.lists_changes ? 1 : 0] =
      std::max(kMinStatusSpanBytes, kStatusSpanGrowthFactor * extents.front().length);
  if (connection_) {
    send_status_chunk(request, encode_block_status_reply(get_cookie(request.tag), request, extents,
                                                         !is_first_chunk(request.tag)));
  }
  release_request(request);
}

void Client::deliver_error(const frontend::Request& request, const Error& error) {
  const RequestError reply{get_errno(error.code), error.message};
  if (connection_ && request.operation == Operation::kBlockStatus) {
    send_status_chunk(request, encode_error_reply(get_cookie(request.tag), reply, features_,
                                                  !is_first_chunk(request.tag)));
  } else if (connection_) {
    send_error_reply(request.tag, reply);
  }
  release_request(request);
}

bool Client::is_first_chunk(uint64_t tag) const {
  return features_.has_allocation_context && features_.has_bitmap_context &&
         !first_chunks_.contains(tag);
}

void Client::send_status_chunk(const frontend::Request& request, const Encoder& chunk) {
  if (is_first_chunk(request.tag)) {
    first_chunks_.emplace(request.tag, chunk);
    return;
  }
  if (const auto first = first_chunks_.extract(request.tag)) {
    send_piece(first.mapped().get_bytes());
  }
  send_piece(chunk.get_bytes());
  finish_reply(request.tag, get_reply_cost(request));
}

void Client::send_error_reply(uint64_t tag, const RequestError& error) {
  send_piece(encode_error_reply(get_cookie(tag), error, features_).get_bytes());
  finish_reply(tag);
}

void Client::send_piece(ByteSpan bytes) {
  if (log_) {
    log_->append_output(bytes);
  } else {
    sent_bytes_ += bytes.size();
    connection_->send(bytes);
  }
}

void Client::send_piece(Buffer buffer) {
  if (log_) {
    log_->append_output(buffer.span());
  } else {
    queue_buffer(std::move(buffer));
  }
}

void Client::queue_logged_output() {
  for (Buffer piece = log_->take_output(); !piece.empty(); piece = log_->take_output()) {
    queue_buffer(std::move(piece));
  }
}

void Client::queue_buffer(Buffer buffer) {
  queued_buffer_ends_.push_back(sent_bytes_ += buffer.size());
  connection_->send(std::move(buffer));
}

void Client::finish_reply(uint64_t tag, ReplyCost cost) {
  if (log_) {
    log_->record_reply(tag, cost);
    queue_logged_output();
  }
}

uint64_t Client::count_reply_bytes() {
  const uint64_t queued_bytes = connection_ ? connection_->get_queued_bytes() : 0;
  if (log_) {
    log_->release_output(queued_bytes);
  }
  while (!queued_buffer_ends_.empty() &&
         queued_buffer_ends_.front() + queued_bytes <= sent_bytes_) {
    queued_buffer_ends_.pop_front();
  }
  return queued_bytes + queued_buffer_ends_.size() * kQueuedPieceBytes;
}

bool Client::is_stalled() const {
  return connection_ && memory_.needs_parent(0) &&
         (state_ == State::kPayload || connection_->get_queued_bytes() > 0) &&
         context_.loop.now() >= progress_time_ + kStallTimeout;
}

void Client::recall_replies() {
  if (connection_ && connection_->get_queued_bytes() > 0 && !has_unconfirmed_writes()) {
    evict_connection({ErrorCode::kUnavailable,
                      "its unread replies leave too little of the disk's limit for a request of "
                      "another connection"});
  }
}

void Client::yield_memory() {
  if (has_unconfirmed_writes()) {
    is_memory_exempt_ = true;
    update_memory_usage();
    return;
  }
  evict_connection(
      {ErrorCode::kUnavailable,
       fmt::format("it has transferred no request or reply for {} s, and another connection "
                   "needs its memory",
                   kStallTimeout / 1s)});
}

void Client::close_with_error(const Error& error) {
  spdlog::warn("disk {}: closing NBD connection {}: {}", context_.description.name, get_id(),
               error.message);
  close();
}

void Client::evict_connection(const Error& error) {
  is_evicted_ = true;
  close_with_error(error);
}

void Client::resume() {
  if (connection_ && state_ == State::kAdmission) {
    ByteSpan bytes = ByteSpan(deferred_input_).subspan(deferred_offset_);
    consume(bytes);
    deferred_offset_ = deferred_input_.size() - bytes.size();
    if (connection_ && (state_ == State::kHeader || state_ == State::kPayload)) {
      connection_->set_reading(true);
    }
  }
  if (connection_ && state_ == State::kDisconnecting && request_count_ == 0 &&
      connection_->get_queued_bytes() == 0) {
    close();
  }
}

void Client::store_stall(const frontend::Request& read) {
  if (log_) {
    log_->record_stall(read.tag);
  }
}

void Client::handle_data(ByteSpan bytes) {
  consume(bytes);
  if (connection_ && state_ == State::kAdmission) {
    deferred_input_.assign(bytes.begin(), bytes.end());
    deferred_offset_ = 0;
    connection_->set_reading(false);
  }
}

void Client::handle_drained() { update_memory_usage(); }

void Client::handle_closed(const Error& /*error*/) { close(frontend::CloseCause::kHangup); }

void Client::consume(ByteSpan& bytes) {
  while (connection_ && state_ != State::kDisconnecting) {
    if (state_ == State::kAdmission && !admit_request()) {
      return;
    }
    if (state_ == State::kPayload) {
      consume_payload(bytes);
    }
    if (bytes.empty()) {
      break;
    }
    if (const Result<> result = handshake_ ? consume_handshake(bytes) : consume_header(bytes);
        !result) {
      close_with_error(result.error());
    }
  }
  if (log_ && state_ == State::kHeader) {
    log_->store_partial_input(handshake_ ? handshake_->get_partial_field()
                                         : ByteSpan(header_bytes_).first(received_bytes_));
  }
}

Result<> Client::consume_handshake(ByteSpan& bytes) {
  const size_t unprocessed_bytes = handshake_->get_partial_field().size() + bytes.size();
  const Result<Handshake::State> state = handshake_->consume(bytes);
  if (!state) {
    return std::unexpected(state.error());
  }
  if (log_) {
    const Phase phase = *state == Handshake::State::kInProgress ? Phase::kHandshake
                        : *state == Handshake::State::kComplete ? Phase::kTransmission
                                                                : Phase::kDisconnecting;
    log_->record_handshake(
        unprocessed_bytes - handshake_->get_partial_field().size() - bytes.size(),
        handshake_->get_progress(), phase);
    queue_logged_output();
  }
  if (*state == Handshake::State::kComplete) {
    features_ = handshake_->get_progress().features;
    handshake_.reset();
  } else if (*state == Handshake::State::kAborted) {
    begin_disconnect();
  }
  return {};
}

Result<> Client::consume_header(ByteSpan& bytes) {
  received_bytes_ += copy_prefix(bytes, std::span(header_bytes_).subspan(received_bytes_));
  if (received_bytes_ < kRequestHeaderBytes) {
    return {};
  }
  received_bytes_ = 0;
  const Result<RequestHeader> header = decode_request_header(header_bytes_);
  if (!header) {
    return std::unexpected(header.error());
  }
  if (header->command == Command::kDisconnect) {
    begin_disconnect();
    return {};
  }
  if (header->command == Command::kWrite && header->range.length > kMaxSkippedPayloadBytes) {
    return make_error(ErrorCode::kInvalidArgument, "write length {} exceeds {}",
                      header->range.length, kMaxRequestBytes);
  }
  incoming_header_ = *header;
  incoming_error_ = validate_request(*header, context_.description, features_);
  state_ = State::kAdmission;
  return {};
}

void Client::consume_payload(ByteSpan& bytes) {
  const size_t payload_bytes = count_payload_bytes(incoming_header_);
  const ByteSpan part = take_prefix(bytes, payload_bytes - received_bytes_);
  if (!incoming_data_.empty()) {
    std::copy_n(part.data(), part.size(), incoming_data_.data() + received_bytes_);
  }
  if (log_ && !part.empty()) {
    log_->record_payload(part.size());
  }
  received_bytes_ += part.size();
  if (received_bytes_ == payload_bytes) {
    submit_request();
  }
}

uint64_t Client::count_incoming_bytes() const {
  return incoming_error_ ? 0
                         : count_memory_bytes(get_operation(incoming_header_.command),
                                              incoming_header_.range.length);
}

bool Client::admit_request() {
  const uint64_t byte_count = count_incoming_bytes();
  charge_memory();
  is_waiting_for_memory_ = false;
  if (is_memory_exempt_ || request_count_ >= frontend::kMaxConnectionRequestCount ||
      !memory_.is_within_maximum(byte_count) || !check_memory(byte_count)) {
    return false;
  }
  end_starvation();
  const uint64_t data_bytes = incoming_error_ ? 0 : count_payload_bytes(incoming_header_);
  if (!log_) {
    incoming_tag_ = incoming_header_.cookie;
    incoming_data_ = data_bytes > 0 ? Buffer::allocate(data_bytes) : Buffer();
  } else if (auto request = log_->add_request(incoming_header_, data_bytes)) {
    incoming_tag_ = request->slot;
    incoming_data_ = std::move(request->payload);
  } else {
    // No event announces that the last reference to a payload has ended.
    context_.service_timer.start_no_later_than(context_.loop.now() + kMemoryCheckInterval);
    return false;
  }
  progress_time_ = context_.loop.now();
  state_ = State::kPayload;
  request_bytes_ += byte_count;
  update_memory_usage();
  return true;
}

bool Client::check_memory(uint64_t byte_count) {
  const bool may_borrow = context_.starved_id == 0 || context_.starved_id == get_id();
  if (may_borrow ? memory_.can_add(byte_count) : !memory_.needs_parent(byte_count)) {
    return true;
  }
  if (may_borrow && memory_.get_usage() == 0) {
    context_.starved_id = get_id();
  }
  is_waiting_for_memory_ = context_.has_memory_waiter = true;
  context_.service_timer.start_no_later_than(context_.loop.now() + kMemoryCheckInterval);
  return false;
}

void Client::end_starvation() {
  if (context_.starved_id == get_id()) {
    context_.starved_id = 0;
  }
}

void Client::submit_request(bool is_repetition) {
  state_ = State::kHeader;
  received_bytes_ = 0;
  const RequestHeader& header = incoming_header_;
  if (incoming_error_ || header.command == Command::kFlush) {
    record_local_reply();
  }
  if (incoming_error_) {
    record_invalid_request(incoming_error_->message);
    send_error_reply(incoming_tag_, *incoming_error_);
    return;
  }
  ++request_count_;
  frontend::Request request{.client = this,
                            .operation = get_operation(header.command),
                            .flags = header.flags,
                            .tag = incoming_tag_,
                            .range = header.range,
                            .data = std::exchange(incoming_data_, {}),
                            .is_repetition = is_repetition};
  write_count_ += is_write(request) ? 1 : 0;
  if (log_ && is_write(request)) {
    log_->record_write();
  }
  if (header.command == Command::kFlush) {
    deliver_success(request, {});
    return;
  }
  if (header.command == Command::kBlockStatus) {
    submit_block_status(request);
  } else {
    submit_to_backend(std::move(request));
  }
}

void Client::submit_block_status(const frontend::Request& request) {
  const auto submit = [&](bool lists_changes) {
    frontend::Request part = request;
    part.lists_changes = lists_changes;
    if ((request.flags & kCommandRequestOne) != 0) {
      // QEMU asks about 2 GiB to get one extent. The cost follows the range examined, so size that
      // by the previous answer.
      part.range.length = std::min(part.range.length, status_span_bytes_[lists_changes ? 1 : 0]);
    }
    submit_to_backend(std::move(part));
  };
  if (features_.has_allocation_context && features_.has_bitmap_context) {
    ++request_count_;
    request_bytes_ += kBlockStatusMemoryBytes;
    submit(/*lists_changes=*/false);
  }
  submit(features_.has_bitmap_context);
}

void Client::begin_disconnect() {
  state_ = State::kDisconnecting;
  if (log_) {
    log_->record_disconnect();
  }
  // The client may shut down its sending side and still expect the outstanding replies.
  connection_->set_reading(false);
  context_.service_timer.start_soon();
}

void Client::release_request(const frontend::Request& request) {
  --request_count_;
  if (is_write(request)) {
    --write_count_;
    write_reply_end_ = sent_bytes_;
  }
  progress_time_ = context_.loop.now();
  request_bytes_ -= count_memory_bytes(request.operation, request.range.length);
  update_memory_usage();
}

void Client::charge_memory() {
  const uint64_t reply_bytes = count_reply_bytes();
  is_memory_exempt_ &= connection_ && (state_ == State::kPayload || reply_bytes > 0);
  memory_.set_usage(is_memory_exempt_ ? 0 : request_bytes_ + reply_bytes);
}

void Client::update_memory_usage() {
  charge_memory();
  if (state_ == State::kAdmission || state_ == State::kDisconnecting || is_finished() ||
      context_.has_memory_waiter) {
    context_.service_timer.start_soon();
  }
}

void Client::close(frontend::CloseCause cause) {
  if (!connection_) {
    return;
  }
  record_close(state_ == State::kDisconnecting ? frontend::CloseCause::kDisconnect : cause);
  memory_.clear_guarantee();
  handshake_.reset();
  connection_.reset();
  if (log_) {
    // The backend may keep a payload, and with it the memory file, for long.
    std::exchange(log_, nullptr)->clear_cache();
  }
  end_starvation();
  request_bytes_ -= std::exchange(incoming_data_, {}).size();
  // Writes that precede NBD_CMD_DISC must still be carried out. Only one connection has any, which
  // bounds the requests of closed connections.
  if (state_ != State::kDisconnecting || !is_writer()) {
    discard_requests();
  }
  update_memory_usage();
}

}  // namespace flowdisk::nbd
