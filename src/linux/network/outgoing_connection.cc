#include "linux/network/outgoing_connection.h"

#include <poll.h>

#include <algorithm>
#include <cerrno>
#include <list>

#include "linux/network/name_cache.h"
#include "linux/network/send_queue.h"
#include "linux/network/socket_address.h"

namespace flowdisk {
namespace {

/// An address that has not answered for this long gets the next one beside it. RFC 8305 recommends
/// no less. A route counts as silent after twice this time.
constexpr Duration kAttemptDelay = 100ms;

class OutgoingConnection final : public Connection {
 public:
  OutgoingConnection(NetworkContext& context, std::string address, Identity expected_peer,
                     bool is_encrypted)
      : context_(context),
        address_(std::move(address)),
        peer_(std::move(expected_peer)),
        is_encrypted_(is_encrypted) {
    start_timer_.start_soon();
  }

  void set_handler(ConnectionHandler& handler) override {
    handler_ = &handler;
    if (established_) {
      established_->set_handler(handler);
    }
  }

  void send(ByteSpan bytes) override { enqueue(bytes); }
  void send(Buffer buffer) override { enqueue(std::move(buffer)); }

  size_t get_queued_bytes() const override {
    return established_ ? established_->get_queued_bytes() : early_queue_.get_size();
  }

  void set_reading(bool is_enabled) override {
    is_reading_ = is_enabled;
    if (established_) {
      established_->set_reading(is_enabled);
    }
  }

  void set_traffic_class(TrafficClass traffic_class) override {
    traffic_class_ = traffic_class;
    if (established_) {
      established_->set_traffic_class(traffic_class);
    }
  }

  bool is_handshaking() const override { return handshake_ != nullptr; }
  const Identity& get_peer() const override { return peer_; }

 private:
  using Addresses = Result<std::vector<SocketAddress>>;

  /// A TCP connection in progress.
  struct Attempt {
    size_t address_index = 0;
    FileDescriptor socket;
    std::optional<ReadinessWatch> watch;
  };
  using AttemptHandle = std::list<Attempt>::iterator;

  template <typename Bytes>
  void enqueue(Bytes bytes) {
    if (established_) {
      established_->send(std::move(bytes));
    } else if (!has_failed_) {
      early_queue_.append(std::move(bytes));
    }
  }

  void resolve() {
    if (std::optional<Addresses> addresses = find_cached_addresses(address_)) {
      handle_resolved(std::move(*addresses));
    } else {
      start_timer_.start_after(kNamePollInterval);
    }
  }

  void handle_resolved(Addresses addresses) {
    if (!addresses) {
      fail(addresses.error());
      return;
    }
    addresses_ = std::move(*addresses);
    if (const auto first = context_.first_addresses.find(address_);
        first != context_.first_addresses.end()) {
      std::ranges::rotate(addresses_, std::ranges::find(addresses_, first->second));
    }
    start_attempt();
  }

  void start_attempt() {
    const auto attempt = attempts_.emplace(attempts_.end());
    attempt->address_index = attempt_count_++;
    const SocketAddress& address = addresses_[attempt->address_index];
    attempt->socket = create_tcp_socket(address);
    if (!attempt->socket.is_open() ||
        (::connect(attempt->socket.get(), address.get(), address.size) != 0 &&
         errno != EINPROGRESS)) {
      handle_connect_error(attempt, errno);
      return;
    }
    attempt->watch.emplace(context_.loop.get_ring(),
                           [this, attempt](uint32_t) { handle_writable(attempt); });
    attempt->watch->start_once(attempt->socket.get(), POLLOUT);
    if (attempt_count_ < addresses_.size()) {
      attempt_timer_.start_after(kAttemptDelay);
    }
  }

  void handle_connect_error(AttemptHandle attempt, int error_number) {
    attempts_.erase(attempt);
    // A refusal implies that the peer process is gone, so every address has to refuse.
    if (connect_error_number_ == ECONNREFUSED) {
      connect_error_number_ = error_number;
    }
    if (attempt_count_ < addresses_.size()) {
      attempt_timer_.cancel();
      start_attempt();
    } else if (attempts_.empty()) {
      fail(make_socket_error(connect_error_number_, "cannot connect to", address_));
    }
  }

  void handle_writable(AttemptHandle attempt) {
    int error_number = 0;
    socklen_t size = sizeof(error_number);
    getsockopt(attempt->socket.get(), SOL_SOCKET, SO_ERROR, &error_number, &size);
    if (error_number != 0) {
      handle_connect_error(attempt, error_number);
      return;
    }
    // If the handshake fails, or the caller abandons it, the next connection starts elsewhere.
    const size_t address_index = attempt->address_index;
    set_first_address(address_index + 1);
    handshake_ = std::make_unique<TlsHandshake>(
        context_.handshake,
        HandshakeRequest{std::move(attempt->socket), address_, peer_, is_encrypted_},
        [this, address_index](Result<EstablishedSocket> socket) {
          handle_handshake(address_index, std::move(socket));
        });
    attempts_.clear();
    attempt_timer_.cancel();
  }

  void set_first_address(size_t index) {
    if (addresses_.size() > 1) {
      context_.first_addresses[address_] = addresses_[index % addresses_.size()];
    }
  }

  void handle_handshake(size_t address_index, Result<EstablishedSocket> socket) {
    handshake_.reset();
    if (!socket) {
      fail(socket.error());
      return;
    }
    set_first_address(address_index);
    established_ = context_.create_connection(std::move(*socket));
    established_->set_handler(*handler_);
    established_->set_traffic_class(traffic_class_);
    established_->set_reading(is_reading_);
    early_queue_.transfer_to(*established_);
    handler_->handle_connected();
  }

  void fail(const Error& error) {
    has_failed_ = true;
    early_queue_ = {};
    handler_->handle_closed(error);
  }

  NetworkContext& context_;
  const std::string address_;
  const Identity peer_;
  const bool is_encrypted_;
  ConnectionHandler* handler_ = nullptr;
  TrafficClass traffic_class_ = TrafficClass::kDefault;
  bool is_reading_ = true;
  bool has_failed_ = false;
  int connect_error_number_ = ECONNREFUSED;
  std::vector<SocketAddress> addresses_;
  size_t attempt_count_ = 0;
  std::list<Attempt> attempts_;
  SendQueue early_queue_;
  Timer start_timer_{context_.loop, [this] { resolve(); }};
  Timer attempt_timer_{context_.loop, [this] { start_attempt(); }};
  std::unique_ptr<TlsHandshake> handshake_;
  std::unique_ptr<Connection> established_;
};

}  // namespace

std::unique_ptr<Connection> create_outgoing_connection(NetworkContext& context, std::string address,
                                                       Identity expected_peer, bool is_encrypted) {
  return std::make_unique<OutgoingConnection>(context, std::move(address), std::move(expected_peer),
                                              is_encrypted);
}

}  // namespace flowdisk
