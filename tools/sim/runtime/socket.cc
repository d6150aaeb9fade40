#include "sim/runtime/socket.h"

#include <algorithm>
#include <limits>
#include <utility>

namespace flowdisk::sim {
namespace {

constexpr size_t kMinReferencedBufferBytes = 2 * kKiB;
/// As in src/linux/network/socket_transport.h.
constexpr size_t kBatchBytes = 256 * kKiB;

Error make_close_error(ErrorCode code, const std::string& address) {
  const char* reason = code == ErrorCode::kConnectionRefused  ? "was refused"
                       : code == ErrorCode::kPermissionDenied ? "reached an unexpected peer"
                                                              : "was closed by the peer";
  return {code, fmt::format("the connection on '{}' {}", address, reason)};
}

}  // namespace

class Socket::Handle final : public Connection {
 public:
  explicit Handle(std::shared_ptr<Socket> socket) : socket_(std::move(socket)) {}
  // NOLINTNEXTLINE(bugprone-exception-escape): a shared pointer owns every socket.
  ~Handle() override {
    if (!socket_->is_held()) {
      socket_->close(true);
    }
  }

  Socket& get_socket() const { return *socket_; }
  void set_handler(ConnectionHandler& handler) override { socket_->handler_ = &handler; }
  void send(ByteSpan bytes) override { socket_->queue_span(bytes); }
  void send(Buffer buffer) override { socket_->queue_buffer(std::move(buffer)); }
  size_t get_queued_bytes() const override { return socket_->queued_bytes_; }
  bool has_undelivered_bytes() const override {
    return socket_->queued_bytes_ > 0 || (socket_->peer_ && socket_->peer_->inbound_bytes_ > 0);
  }
  void set_traffic_class(TrafficClass value) override { socket_->traffic_class_ = value; }
  bool is_handshaking() const override {
    return socket_->state_ == State::kConnecting && socket_->has_reached_listener_;
  }
  const Identity& get_peer() const override { return socket_->peer_identity_; }
  void set_reading(bool is_enabled) override {
    socket_->is_reading_ = is_enabled;
    if (is_enabled && socket_->state_ != State::kClosed) {
      socket_->schedule_receive();
    }
  }

 private:
  std::shared_ptr<Socket> socket_;
};

std::unique_ptr<Connection> Socket::connect(SimNetworkInterface& interface, Route route,
                                            Identity expected_peer) {
  SimNetwork& network = interface.network_;
  auto client = std::make_shared<Socket>(network, route);
  if (interface.is_detached_) {
    client->state_ = State::kClosed;
    return std::make_unique<Handle>(client);
  }
  std::swap(route.local_machine, route.remote_machine);
  auto server = std::make_shared<Socket>(network, route);
  server->peer_ = client;
  server->peer_identity_ =
      route.is_unix ? Identity{.name = route.client_process} : interface.identity_;
  client->peer_ = server;
  client->peer_identity_ = std::move(expected_peer);
  client->interface_ = &interface;
  client->state_ = State::kConnecting;
  network.register_socket(client);
  network.register_socket(server);
  client->transmit_control(SegmentKind::kOpen);
  return std::make_unique<Handle>(client);
}

void Socket::close(bool notifies_peer) {
  if (std::exchange(state_, State::kClosed) == State::kClosed) {
    return;
  }
  detach_from_process();
  retained_memory_.reset();
  if (peer_->state_ == State::kClosed) {
    peer_->unlink_peer();
    unlink_peer();
    return;
  }
  if (notifies_peer) {
    transmit_control(SegmentKind::kClose);
  } else {
    network_.simulation_.schedule_after(kKeepaliveTimeout, [peer = peer_] { peer->reset(); });
  }
  schedule_receive();
}

void Socket::detach_from_process() {
  interface_ = nullptr;
  handler_ = nullptr;
  batch_.clear();
  copied_bytes_.clear();
  send_queue_.clear();
  queued_bytes_ = 0;
  network_.simulation_.cancel_event(std::exchange(receive_event_, 0));
}

void Socket::retain_connection(Connection& connection, std::shared_ptr<SimRetainedMemory> memory) {
  static_cast<Handle&>(connection).get_socket().retained_memory_ = std::move(memory);
}

bool Socket::pass_to_holder() {
  if (!retained_memory_) {
    return false;
  }
  state_ = State::kHeld;
  detach_from_process();
  is_flush_scheduled_ = false;
  std::erase_if(peer_->send_call_offsets_,
                [this](uint64_t offset) { return offset >= send_offset_; });
  return true;
}

void Socket::transfer_to(SimNetworkInterface& interface,
                         StreamRetention::AcceptCallback& on_accept) {
  if (!is_held()) {
    return;
  }
  if (peer_->state_ == State::kClosed) {
    close(false);
    return;
  }
  state_ = State::kOpen;
  interface_ = &interface;
  is_reading_ = true;
  schedule_receive();
  on_accept(std::make_unique<Handle>(shared_from_this()), retained_memory_);
}

void Socket::reset() {
  if (state_ == State::kUnaccepted) {
    close(true);
  } else if (state_ != State::kClosed && !std::exchange(is_reset_, true)) {
    inbound_.assign(1, {SegmentKind::kClose, network_.simulation_.now()});
    is_partitioned_ = false;
    network_.simulation_.cancel_event(std::exchange(receive_event_, 0));
    schedule_receive();
  }
}

void Socket::resume_after_partition() {
  if (is_partitioned_ && peer_ && !is_inbound_blocked()) {
    is_partitioned_ = false;
    Simulation& simulation = network_.simulation_;
    inbound_.front().arrival_time = simulation.now() + simulation.get_random().generate_duration(
                                                           network_.options_.retransmission_delay);
    schedule_receive();
  }
}

void Socket::queue_span(ByteSpan bytes) {
  if (interface_ != nullptr && !bytes.empty()) {
    interface_->cpu_.charge_transfer(network_.simulation_.now(), 0, 1, 0);
    peer_->send_call_offsets_.push_back(send_offset_ + queued_bytes_);
    queue_bytes(bytes);
  }
}

void Socket::queue_bytes(ByteSpan bytes) {
  if (interface_ != nullptr && !bytes.empty()) {
    copied_bytes_.insert(copied_bytes_.end(), bytes.begin(), bytes.end());
    queued_bytes_ += bytes.size();
    schedule_flush();
  }
}

void Socket::queue_buffer(Buffer buffer) {
  if (buffer.size() < kMinReferencedBufferBytes) {
    queue_bytes(buffer.span());
  } else if (interface_ != nullptr) {
    seal_copied_bytes();
    queued_bytes_ += buffer.size();
    batch_.push_back(std::move(buffer));
    schedule_flush();
  }
}

void Socket::seal_copied_bytes() {
  if (!copied_bytes_.empty()) {
    batch_.push_back(Buffer::copy_from(copied_bytes_));
    copied_bytes_.clear();
  }
}

void Socket::schedule_flush() {
  if (state_ == State::kOpen && queued_bytes_ > 0 && !std::exchange(is_flush_scheduled_, true)) {
    // One nanosecond later, so that the timers that are already due run before the flush.
    network_.simulation_.schedule_at(
        network_.simulation_.now() + 1ns, [self = shared_from_this()] { self->flush(); },
        interface_->owner_id_, is_surplus() ? LoopPhase::kSurplusFlush : LoopPhase::kFlush);
  }
}

void Socket::flush() {
  is_flush_scheduled_ = false;
  if (state_ != State::kOpen) {
    return;
  }
  seal_copied_bytes();
  if (route_.is_data_link && !batch_.empty() && batch_count_++ > 0) {
    duplicate_batch();
  }
  std::ranges::move(batch_, std::back_inserter(send_queue_));
  batch_.clear();
  transmit_window();
  if (queued_bytes_ == 0) {
    handler_->handle_drained();
  } else if (route_.is_unix && peer_->state_ == State::kClosed) {
    schedule_receive();
  }
}

void Socket::duplicate_batch() {
  Random& random = network_.simulation_.get_random();
  if (pending_duplicate_.empty()) {
    if (random.generate_bool(network_.options_.duplicate_probability)) {
      pending_duplicate_ = batch_;
    }
  } else if (random.generate_bool(0.3)) {
    for (Buffer& buffer : std::exchange(pending_duplicate_, {})) {
      queued_bytes_ += buffer.size();
      batch_.push_back(std::move(buffer));
    }
  }
}

void Socket::transmit_window() {
  const size_t window_bytes = network_.options_.window_bytes;
  size_t byte_count = std::min({queued_bytes_, get_batch_bytes(),
                                window_bytes - std::min(window_bytes, peer_->inbound_bytes_)});
  if (byte_count == 0 || peer_->is_reset_) {
    return;
  }
  interface_->cpu_.charge_transfer(network_.simulation_.now(), 1, 0, byte_count);
  const bool is_buffered = uses_links();
  const Time arrival_time = is_buffered ? Time{} : compute_arrival_time(byte_count);
  queued_bytes_ -= byte_count;
  send_offset_ += byte_count;
  if (retained_memory_) {
    retained_memory_->record_send(byte_count);
  }
  if (byte_count == get_batch_bytes()) {
    schedule_flush();
  }
  peer_->inbound_bytes_ += byte_count;
  network_.sent_bytes_ += route_.is_unix ? 0 : byte_count;
  while (byte_count > 0) {
    Buffer buffer = std::move(send_queue_.front());
    if (buffer.size() > byte_count) {
      send_queue_.front() = buffer.slice(byte_count, buffer.size() - byte_count);
      buffer = buffer.slice(0, byte_count);
    } else {
      send_queue_.pop_front();
    }
    byte_count -= buffer.size();
    (is_buffered ? socket_buffer_ : peer_->inbound_)
        .push_back({SegmentKind::kData, arrival_time, std::move(buffer)});
  }
  transmit_packets();
  peer_->schedule_receive();
}

Time Socket::compute_arrival_time(size_t byte_count) {
  const NetworkOptions& options = network_.options_;
  Random& random = network_.simulation_.get_random();
  Time time = network_.simulation_.now();
  if (route_.is_unix) {
    return time + random.generate_duration(options.unix_latency);
  }
  if (options.bytes_per_second > 0 && byte_count > 0) {
    time = std::max(time, interface_->transmit_end_time_) +
           Duration(byte_count * 1'000'000'000 / options.bytes_per_second);
    interface_->transmit_end_time_ = time;
  }
  time += network_.enqueue_bytes(route_.local_machine, byte_count);
  time += network_.enqueue_bytes(route_.remote_machine, byte_count);
  if (random.generate_bool(options.stall_probability)) {
    time += random.generate_duration(options.stall);
  }
  return time + random.generate_duration(options.latency);
}

void Socket::transmit_control(SegmentKind kind, ErrorCode close_code) {
  if (peer_ && !has_sent_close_) {
    has_sent_close_ = kind == SegmentKind::kClose;
    if (uses_links()) {
      socket_buffer_.push_back({kind, {}, {}, close_code});
      transmit_packets();
    } else {
      peer_->inbound_.push_back({kind, compute_arrival_time(0), {}, close_code});
      peer_->schedule_receive();
    }
  }
}

size_t Socket::get_batch_bytes() const {
  return interface_->cpu_.is_enabled() ? kBatchBytes : std::numeric_limits<size_t>::max();
}

void Socket::charge_receive(size_t byte_count) {
  receive_offset_ += byte_count;
  size_t send_call_count = 0;
  for (; !send_call_offsets_.empty() && send_call_offsets_.front() < receive_offset_;
       ++send_call_count) {
    send_call_offsets_.pop_front();
  }
  interface_->cpu_.charge_transfer(network_.simulation_.now(), 0, send_call_count, byte_count);
}

bool Socket::is_inbound_blocked() const {
  return !route_.is_unix && !is_reset_ &&
         network_.is_blocked(route_.remote_machine, route_.local_machine, route_.path,
                             get_traffic_class(), inbound_.front().bytes.size());
}

void Socket::schedule_receive() {
  if (receive_event_ == 0 && !inbound_.empty() && !is_partitioned_ && !is_held()) {
    receive_event_ = network_.simulation_.schedule_at(
        inbound_.front().arrival_time, [self = shared_from_this()] { self->receive(); },
        interface_ != nullptr ? interface_->owner_id_ : Simulation::kNoOwner,
        is_surplus() ? LoopPhase::kSurplusInput : LoopPhase::kInput);
  }
}

void Socket::receive() {
  receive_event_ = 0;
  if (!peer_ || inbound_.empty()) {
    return;
  }
  if (is_inbound_blocked()) {
    is_partitioned_ = true;
    return;
  }
  const Time now = network_.simulation_.now();
  if (state_ == State::kClosed) {
    inbound_.clear();
    transmit_control(SegmentKind::kClose);
    return;
  }
  if (state_ == State::kUnaccepted) {
    is_partitioned_ = std::ranges::count(network_.hanging_machines_, route_.remote_machine) > 0;
    if (!is_partitioned_) {
      accept();
    }
    return;
  }
  if (inbound_.front().kind == SegmentKind::kAccept && !poll_handshake_work()) {
    return;
  }
  if (is_reading_) {
    interface_->cpu_.charge_transfer(now, 1, 0, 0);
  }
  const uint64_t start_offset = receive_offset_;
  while (interface_ != nullptr && !inbound_.empty() && inbound_.front().arrival_time <= now &&
         receive_offset_ - start_offset < get_batch_bytes() && !is_inbound_blocked()) {
    if (!is_reading_ && inbound_.front().kind == SegmentKind::kData) {
      // A send to a closed Unix socket fails, also while reading is disabled.
      if (route_.is_unix && queued_bytes_ > 0 && inbound_.back().kind == SegmentKind::kClose) {
        reset();
      }
      return;
    }
    deliver_segment(get_batch_bytes() - (receive_offset_ - start_offset));
  }
  if (peer_) {
    schedule_receive();
  }
}

void Socket::accept() {
  const auto binding = network_.bindings_.find(route_.address);
  SimNetworkInterface* listener =
      binding != network_.bindings_.end() ? binding->second.interface : nullptr;
  // The connection was routed before its listener existed, and would get another machine's faults.
  if (listener != nullptr && !route_.is_unix && listener->machine_ != route_.local_machine) {
    listener = nullptr;
  }
  if (listener == nullptr || (!route_.is_unix && listener->identity_ != peer_->peer_identity_)) {
    transmit_control(SegmentKind::kClose, listener == nullptr ? ErrorCode::kConnectionRefused
                                                              : ErrorCode::kPermissionDenied);
    close(false);
  } else if (interface_ != listener) {
    // The handshake runs in the listening process, so it waits while that process is paused.
    interface_ = listener;
    if (!route_.is_unix) {
      peer_->start_handshake_timeout();
    }
    schedule_receive();
  } else if (poll_handshake_work()) {
    state_ = State::kOpen;
    inbound_.pop_front();
    transmit_control(SegmentKind::kAccept);
    schedule_receive();
    const auto on_accept = binding->second.on_accept;
    (*on_accept)(std::make_unique<Handle>(shared_from_this()));
  }
}

bool Socket::poll_handshake_work() {
  if (handshake_work_ == HandshakeWork::kNotQueued) {
    if (route_.is_unix || network_.options_.handshake_cost == 0ns) {
      return true;
    }
    handshake_work_ = HandshakeWork::kQueued;
    interface_->queue_handshake(shared_from_this());
  }
  return handshake_work_ == HandshakeWork::kDone;
}

void Socket::finish_handshake() {
  handshake_work_ = HandshakeWork::kDone;
  schedule_receive();
}

void Socket::start_handshake_timeout() {
  ++network_.handshake_count_;
  // The answer of the listener's machine is subject to partitions too.
  has_reached_listener_ = !network_.is_blocked(route_.remote_machine, route_.local_machine,
                                               route_.path, get_traffic_class());
  network_.simulation_.schedule_after(kHandshakeTimeout, [socket = weak_from_this()] {
    if (const auto self = socket.lock(); self && self->state_ == State::kConnecting &&
                                         self->has_reached_listener_ &&
                                         self->handshake_work_ == HandshakeWork::kNotQueued) {
      self->reset();
    }
  });
}

void Socket::deliver_segment(size_t max_bytes) {
  FLOWDISK_CHECK(handler_ != nullptr);
  ConnectionHandler& handler = *handler_;
  Segment segment = std::move(inbound_.front());
  inbound_.pop_front();
  if (segment.kind == SegmentKind::kAccept) {
    state_ = State::kOpen;
    schedule_flush();
    handler.handle_connected();
  } else if (segment.kind == SegmentKind::kClose) {
    close(true);
    handler.handle_closed(make_close_error(segment.close_code, route_.address));
  } else {
    Buffer& bytes = segment.bytes;
    Random& random = network_.simulation_.get_random();
    size_t length = std::min(bytes.size(), max_bytes);
    if (length > 1 && random.generate_bool(network_.options_.split_probability)) {
      length = random.generate_between(1, length - 1);
    }
    if (length < bytes.size()) {
      inbound_.push_front(
          {SegmentKind::kData, segment.arrival_time, bytes.slice(length, bytes.size() - length)});
      bytes = bytes.slice(0, length);
    }
    inbound_bytes_ -= bytes.size();
    charge_receive(bytes.size());
    peer_->schedule_flush();
    if (retained_memory_) {
      retained_memory_->record_receive(bytes);
    }
    ByteSpan remaining = bytes.span();
    // Like an I/O thread, for about half of the segments.
    if (const auto decoder = segment.arrival_time.time_since_epoch().count() % 2 == 0
                                 ? handler.get_decoder()
                                 : nullptr) {
      decoder->consume(remaining);
    }
    handler.handle_data(remaining);
  }
}

}  // namespace flowdisk::sim
