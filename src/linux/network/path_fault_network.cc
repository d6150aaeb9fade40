#include "linux/network/path_fault_network.h"

#include <map>
#include <set>

#include "base/lifetime.h"
#include "linux/network/send_queue.h"

namespace flowdisk {
namespace {

/// What a socket buffer would accept before the sender notices that packets are dropped.
constexpr size_t kSocketBufferBytes = 1 * kMiB;

class FaultyConnection;

struct FaultState {
  EventLoop& loop;
  Network& network;
  std::optional<PathFault> default_fault;
  std::map<uint32_t, PathFault> path_faults;
  std::set<FaultyConnection*> connections;
};

class FaultyConnection final : public Connection, private ConnectionHandler {
 public:
  FaultyConnection(FaultState& state, std::string address, ConnectOptions options)
      : state_(state), address_(std::move(address)), options_(std::move(options)) {
    state_.connections.insert(this);
    update_fault();
  }

  ~FaultyConnection() override { state_.connections.erase(this); }

  void set_handler(ConnectionHandler& handler) override { handler_ = &handler; }
  void send(ByteSpan bytes) override { enqueue(bytes); }
  void send(Buffer buffer) override { enqueue(std::move(buffer)); }

  size_t get_queued_bytes() const override {
    const size_t held_bytes = held_queue_.get_size();
    return (inner_ ? inner_->get_queued_bytes() : 0) + held_bytes -
           (is_connected_ ? std::min(held_bytes, kSocketBufferBytes) : 0);
  }

  void set_reading(bool is_enabled) override {
    is_reading_ = is_enabled;
    if (inner_) {
      inner_->set_reading(is_reading_ && !fault_);
    }
  }

  void set_traffic_class(TrafficClass traffic_class) override {
    traffic_class_ = traffic_class;
    if (inner_) {
      inner_->set_traffic_class(traffic_class);
    }
  }

  bool is_handshaking() const override { return inner_ && !fault_ && inner_->is_handshaking(); }
  const Identity& get_peer() const override { return options_.peer; }

  void update_fault() {
    if (is_closed_) {
      return;
    }
    const auto entry = state_.path_faults.find(*options_.path);
    fault_ = entry != state_.path_faults.end() ? entry->second : state_.default_fault;
    if (fault_ == PathFault::kReset) {
      inner_.reset();
      is_connect_held_ = false;
      held_error_ = Error{ErrorCode::kUnavailable,
                          fmt::format("cannot send to '{}': Connection reset by peer", address_)};
    } else if (!fault_ && !held_error_) {
      if (!inner_) {
        inner_ = state_.network.connect(address_, options_);
        inner_->set_handler(*this);
        inner_->set_traffic_class(traffic_class_);
      }
      held_queue_.transfer_to(*inner_);
    }
    set_reading(is_reading_);
    release_timer_.start_soon();
  }

 private:
  template <typename Bytes>
  void enqueue(Bytes bytes) {
    if (inner_ && !fault_) {
      inner_->send(std::move(bytes));
    } else if (!is_closed_ && !bytes.empty()) {
      held_queue_.append(std::move(bytes));
      drain_timer_.start_soon();
    }
  }

  void handle_connected() override {
    is_connect_held_ = true;
    release_held_events();
  }

  std::shared_ptr<StreamDecoder> get_decoder() override { return handler_->get_decoder(); }

  void handle_data(ByteSpan bytes) override {
    // After a drop, the data may arrive before the timer has released `handle_connected`.
    const std::weak_ptr<void> token = lifetime_.get_token();
    release_held_events();
    if (!token.expired()) {
      handler_->handle_data(bytes);
    }
  }

  void handle_drained() override {
    if (is_connected_ && !is_closed_ && get_queued_bytes() == 0) {
      handler_->handle_drained();
    }
  }

  void handle_closed(const Error& error) override {
    held_error_ = error;
    release_held_events();
  }

  void release_held_events() {
    if (fault_ == PathFault::kDrop || is_closed_) {
      return;
    }
    if (held_error_) {
      is_closed_ = true;
      held_queue_ = {};
      handler_->handle_closed(Error(*held_error_));
    } else if (std::exchange(is_connect_held_, false)) {
      is_connected_ = true;
      handler_->handle_connected();
    }
  }

  FaultState& state_;
  const std::string address_;
  const ConnectOptions options_;
  ConnectionHandler* handler_ = nullptr;
  std::unique_ptr<Connection> inner_;
  std::optional<PathFault> fault_;
  SendQueue held_queue_;
  std::optional<Error> held_error_;
  TrafficClass traffic_class_ = TrafficClass::kDefault;
  bool is_connect_held_ = false;
  bool is_connected_ = false;
  bool is_closed_ = false;
  bool is_reading_ = true;
  Timer release_timer_{state_.loop, [this] { release_held_events(); }};
  Timer drain_timer_{state_.loop, [this] { handle_drained(); }};
  Lifetime lifetime_;
};

class FaultyNetwork final : public PathFaultNetwork {
 public:
  FaultyNetwork(EventLoop& loop, Network& network) : state_{loop, network} {}

  Result<std::unique_ptr<Listener>> listen(const std::string& address, LinkKind kind,
                                           AcceptCallback on_accept) override {
    return state_.network.listen(address, kind, std::move(on_accept));
  }

  Result<std::unique_ptr<Listener>> listen_unix(const std::string& path,
                                                AcceptCallback on_accept) override {
    return state_.network.listen_unix(path, std::move(on_accept));
  }

  Ipc* get_ipc() override { return state_.network.get_ipc(); }
  int64_t get_certificate_expiry() const override {
    return state_.network.get_certificate_expiry();
  }

  std::unique_ptr<Connection> connect(const std::string& address,
                                      const ConnectOptions& options) override {
    return options.path ? std::make_unique<FaultyConnection>(state_, address, options)
                        : state_.network.connect(address, options);
  }

  void cut_path(std::optional<uint32_t> path, PathFault fault) override {
    if (path) {
      state_.path_faults[*path] = fault;
    } else {
      state_.path_faults.clear();
      state_.default_fault = fault;
    }
    update_connections();
  }

  void restore_paths() override {
    state_.path_faults.clear();
    state_.default_fault.reset();
    update_connections();
  }

 private:
  void update_connections() {
    for (FaultyConnection* connection : state_.connections) {
      connection->update_fault();
    }
  }

  FaultState state_;
};

}  // namespace

std::unique_ptr<PathFaultNetwork> create_path_fault_network(EventLoop& loop, Network& network) {
  return std::make_unique<FaultyNetwork>(loop, network);
}

}  // namespace flowdisk
