#include "linux/network/outgoing_connection.h"

#include <poll.h>

#include <cerrno>

#include "linux/network/name_cache.h"
#include "linux/network/send_queue.h"
#include "linux/network/socket_address.h"

namespace flowdisk {
namespace {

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

  const Identity& get_peer() const override { return peer_; }

 private:
  using Addresses = Result<std::vector<SocketAddress>>;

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
    remaining_addresses_.assign(addresses->rbegin(), addresses->rend());
    connect_next_address();
  }

  void connect_next_address() {
    const SocketAddress address = remaining_addresses_.back();
    remaining_addresses_.pop_back();
    socket_ = create_tcp_socket(address);
    if (socket_.is_open() &&
        (::connect(socket_.get(), address.get(), address.size) == 0 || errno == EINPROGRESS)) {
      connect_watch_.start_once(socket_.get(), POLLOUT);
    } else {
      handle_connect_error(errno);
    }
  }

  void handle_connect_error(int error_number) {
    // A refusal implies that the peer process is gone, so every address has to refuse.
    if (connect_error_number_ == ECONNREFUSED) {
      connect_error_number_ = error_number;
    }
    if (remaining_addresses_.empty()) {
      fail(make_socket_error(connect_error_number_, "cannot connect to", address_));
    } else {
      connect_next_address();
    }
  }

  void handle_writable() {
    int error_number = 0;
    socklen_t size = sizeof(error_number);
    getsockopt(socket_.get(), SOL_SOCKET, SO_ERROR, &error_number, &size);
    if (error_number != 0) {
      handle_connect_error(error_number);
      return;
    }
    handshake_ = std::make_unique<TlsHandshake>(
        context_.handshake, HandshakeRequest{std::move(socket_), address_, peer_, is_encrypted_},
        [this](Result<EstablishedSocket> socket) { handle_handshake(std::move(socket)); });
  }

  void handle_handshake(Result<EstablishedSocket> socket) {
    handshake_.reset();
    if (!socket) {
      fail(socket.error());
      return;
    }
    established_ = context_.create_connection(std::move(*socket));
    established_->set_handler(*handler_);
    established_->set_traffic_class(traffic_class_);
    established_->set_reading(is_reading_);
    early_queue_.transfer_to(*established_);
    handler_->handle_connected();
  }

  void fail(const Error& error) {
    has_failed_ = true;
    socket_ = {};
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
  std::vector<SocketAddress> remaining_addresses_;
  FileDescriptor socket_;
  SendQueue early_queue_;
  Timer start_timer_{context_.loop, [this] { resolve(); }};
  ReadinessWatch connect_watch_{context_.loop.get_ring(), [this](uint32_t) { handle_writable(); }};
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
