#include "frontend/request.h"

namespace flowdisk::frontend {

namespace {

/// Other requests of a limited disk wait for one such write, as for the steps of a trim.
constexpr uint64_t kFillStepBytes = 32 * kUnitBytes;

/// Returns the write at `offset` of `request.fill_range`.
Request make_fill_step(Request request, uint64_t offset) {
  static const Buffer zeros = Buffer::allocate_zeroed(kFillStepBytes);
  const uint64_t end =
      std::min(request.fill_range.end(), (offset / kFillStepBytes + 1) * kFillStepBytes);
  request.blocked_time.reset();
  request.operation = Operation::kWrite;
  request.range = {offset, end - offset};
  request.data = zeros.slice(0, request.range.length);
  return request;
}

/// The inverse of `make_fill_step`.
Request get_fill_request(Request step) {
  step.operation = Operation::kZero;
  step.range = step.fill_range;
  return step;
}

Error describe_newer_writer() {
  return {ErrorCode::kPermissionDenied, "a newer connection has written to this disk"};
}

}  // namespace

Client::Client(EventLoop& loop, ClientRegistry& registry)
    : loop_(loop),
      registry_(registry),
      id_(++registry.last_client_id_),
      start_timer_(loop, [this] { start_ready_requests(); }) {
  registry_.backend_.set_connection_count(++registry_.connection_count_);
}

Client::~Client() {
  if (registry_.writer_ == this) {
    registry_.writer_ = nullptr;
  }
}

void Client::send_success(const Request& request, std::span<Buffer> data) {
  if (request.fill_range.length == 0) {
    finish_request(request.sequence);
    deliver_success(request, data);
  } else if (!request.has_next_step()) {
    finish_request(request.sequence);
    deliver_success(get_fill_request(request), data);
  } else if (request.sequence <= discarded_sequence_ || !is_writer()) {
    send_error(request, describe_newer_writer());
  } else {
    add_waiting_request(make_fill_step(request, request.range.end()));
    schedule_start(request.sequence);
  }
}

void Client::send_block_status(const Request& request,
                               std::span<const ByteRange> allocated_ranges) {
  finish_request(request.sequence);
  deliver_block_status(request, allocated_ranges);
}

void Client::send_error(const Request& request, const Error& error) {
  finish_request(request.sequence);
  deliver_error(request.fill_range.length == 0 ? request : get_fill_request(request), error);
}

void Client::submit_to_backend(Request request) {
  if (changes_data(request.operation) && !acquire_write_permission()) {
    record_local_reply();
    deliver_error(request, {ErrorCode::kPermissionDenied,
                            "a newer connection has written to this disk; reconnect to write"});
    return;
  }
  registry_.backend_.record_arrival(*this);
  const uint64_t sequence = request.sequence = ++registry_.last_sequence_;
  const bool is_ready =
      registry_.order_.add_request({sequence, this, request.range, request.operation});
  if (request.fill_range.length > 0) {
    request = make_fill_step(request, request.fill_range.offset);
  }
  if (is_ready) {
    registry_.backend_.submit(std::move(request));
  } else {
    request.blocked_time = loop_.now();
    add_waiting_request(std::move(request));
  }
}

void Client::add_waiting_request(Request request) {
  const uint64_t sequence = request.sequence;
  waiting_requests_.emplace(sequence, std::move(request));
  registry_.backend_.set_blocked_count(++registry_.blocked_count_);
}

void Client::record_deferral(const Request& request) {
  if (request.range.end() < request.fill_range.end()) {
    return;
  }
  registry_.order_.mark_applied(request.sequence, [](const RequestOrder::Entry& entry) {
    entry.client->schedule_start(entry.key);
  });
}

void Client::finish_request(uint64_t sequence) {
  registry_.order_.remove_request(
      sequence, [](const RequestOrder::Entry& entry) { entry.client->schedule_start(entry.key); });
}

void Client::schedule_start(uint64_t sequence) {
  ready_sequences_.push_back(sequence);
  start_timer_.start_soon();
}

void Client::start_ready_requests() {
  for (const uint64_t sequence : std::exchange(ready_sequences_, {})) {
    if (waiting_requests_.contains(sequence)) {
      Request request = take_waiting_request(sequence);
      request.is_queue_shallow = request.blocked_time && registry_.order_.is_shallow();
      registry_.backend_.submit(std::move(request));
    }
  }
}

Request Client::take_waiting_request(uint64_t sequence) {
  registry_.backend_.set_blocked_count(--registry_.blocked_count_);
  return std::move(waiting_requests_.extract(sequence).mapped());
}

void Client::record_close() {
  is_open_ = false;
  registry_.backend_.record_close(*this);
  registry_.backend_.set_connection_count(--registry_.connection_count_);
}

void Client::discard_requests() {
  discarded_sequence_ = registry_.last_sequence_;
  fail_waiting_requests(/*only_writes=*/false);
  registry_.backend_.discard_requests(id_, /*only_writes=*/false);
}

void Client::fail_waiting_requests(bool only_writes) {
  for (auto next = waiting_requests_.begin(); next != waiting_requests_.end();) {
    if (const auto entry = next++; !only_writes || changes_data(entry->second.operation)) {
      send_error(take_waiting_request(entry->first), describe_newer_writer());
    }
  }
}

bool Client::acquire_write_permission() {
  // A client that reconnects resends its writes. The originals may still be queued here or in the
  // old socket, and must not overwrite what the new connection writes.
  if (id_ > registry_.writer_id_) {
    if (Client* previous = std::exchange(registry_.writer_, this)) {
      previous->fail_waiting_requests(/*only_writes=*/true);
    }
    if (const uint64_t previous_id = std::exchange(registry_.writer_id_, id_); previous_id != 0) {
      registry_.backend_.discard_requests(previous_id, /*only_writes=*/true);
    }
  }
  return is_writer();
}

}  // namespace flowdisk::frontend
