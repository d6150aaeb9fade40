#include "sim/cluster/frame_filter.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <vector>

#include "protocol/peer.pb.h"

namespace flowdisk::sim {
namespace {

/// Omits heartbeats, pings and maps.
void log_frame(const Identity& peer, const Frame& frame) {
  if (const auto request = frame.decode<IoRequest>(); frame.type == MessageType::kIoRequest) {
    spdlog::debug(
        "from {}: request {} operation {} disk {:x} group {}@{} range {}+{} version {}.{}.{}",
        peer.name, request->request_id, std::to_underlying(request->operation), request->disk,
        request->group, request->group_epoch, request->offset, request->length,
        request->session.attach_epoch, request->session.counter, request->sequence);
  } else if (const auto reply = frame.decode<IoReply>(); frame.type == MessageType::kIoReply) {
    spdlog::debug("from {}: reply {} status {}", peer.name, reply->request_id,
                  std::to_underlying(reply->status));
  } else if (pb::ClientMessage client; frame.type == MessageType::kClient && frame.parse(client)) {
    if (client.has_open_reply()) {
      spdlog::debug("from {}: {}", peer.name, client.ShortDebugString());
    }
  } else if (pb::PeerMessage message; frame.type == MessageType::kPeer && frame.parse(message) &&
                                      (message.has_sync_request() || message.has_sync_reply())) {
    spdlog::debug("from {}: {}", peer.name, message.ShortDebugString());
  }
}

class FilteredConnection final : public Connection, private ConnectionHandler {
 public:
  FilteredConnection(SimProcess& process, std::unique_ptr<Connection> connection,
                     FrameFilter& filter)
      : process_(process), connection_(std::move(connection)), filter_(filter) {
    connection_->set_handler(*this);
  }

  void set_handler(ConnectionHandler& handler) override { handler_ = &handler; }
  void send(ByteSpan bytes) override { connection_->send(bytes); }
  void send(Buffer buffer) override { connection_->send(std::move(buffer)); }
  size_t get_queued_bytes() const override { return connection_->get_queued_bytes(); }
  void set_reading(bool is_enabled) override { connection_->set_reading(is_enabled); }
  void set_traffic_class(TrafficClass value) override { connection_->set_traffic_class(value); }
  bool is_handshaking() const override { return connection_->is_handshaking(); }
  const Identity& get_peer() const override { return connection_->get_peer(); }

 private:
  void handle_connected() override { handler_->handle_connected(); }
  void handle_drained() override { handler_->handle_drained(); }
  void handle_closed(const Error& error) override {
    is_closed_ = true;
    handler_->handle_closed(error);
  }

  /// Passes on whole frames only, so that a delayed frame can be inserted at any time.
  void handle_data(ByteSpan bytes) override {
    const std::weak_ptr<void> token = lifetime_.get_token();
    while (!bytes.empty() && !token.expired()) {
      if (const size_t size = get_frame_size(bytes); partial_.empty() && size <= bytes.size()) {
        filter_frame(bytes.first(size));
        bytes = bytes.subspan(size);
        continue;
      }
      const size_t count = std::min(bytes.size(), get_frame_size(partial_) - partial_.size());
      partial_.insert(partial_.end(), bytes.begin(), bytes.begin() + count);
      bytes = bytes.subspan(count);
      if (partial_.size() == get_frame_size(partial_)) {
        filter_frame(std::exchange(partial_, {}));
      }
    }
  }

  static FrameHeader decode_header(ByteSpan bytes) {
    FrameHeader header{};
    if (bytes.size() >= sizeof(header)) {
      std::memcpy(&header, bytes.data(), sizeof(header));
    }
    return header;
  }

  /// Returns the header's size while `bytes` is shorter than a header.
  static size_t get_frame_size(ByteSpan bytes) {
    const FrameHeader header = decode_header(bytes);
    return sizeof(header) + header.body_bytes + header.data_bytes;
  }

  void filter_frame(ByteSpan bytes) {
    const FrameHeader header = decode_header(bytes);
    const Frame frame{header.type, bytes.subspan(sizeof(header), header.body_bytes)};
    if (spdlog::should_log(spdlog::level::debug)) {
      log_frame(get_peer(), frame);
    }
    const Duration delay = filter_ ? filter_(get_peer(), frame) : kDeliverFrame;
    if (delay == kDeliverFrame) {
      handler_->handle_data(bytes);
    } else if (delay != kDropFrame) {
      process_.schedule_after(delay, lifetime_.guard([this, copy = Buffer::copy_from(bytes)] {
        if (!is_closed_) {
          handler_->handle_data(copy.span());
        }
      }));
    }
  }

  SimProcess& process_;
  std::unique_ptr<Connection> connection_;
  FrameFilter& filter_;
  ConnectionHandler* handler_ = nullptr;
  std::vector<std::byte> partial_;
  bool is_closed_ = false;
  Lifetime lifetime_;
};

class FilteredNetwork final : public Network {
 public:
  FilteredNetwork(SimProcess& process, std::unique_ptr<Network> network, FrameFilter& filter)
      : process_(process), network_(std::move(network)), filter_(filter) {}

  Result<std::unique_ptr<Listener>> listen(const std::string& address, LinkKind kind,
                                           AcceptCallback on_accept) override {
    return network_->listen(
        address, kind,
        [this, on_accept = std::move(on_accept)](std::unique_ptr<Connection> connection) mutable {
          on_accept(std::make_unique<FilteredConnection>(process_, std::move(connection), filter_));
        });
  }

  Result<std::unique_ptr<Listener>> listen_unix(const std::string& path,
                                                AcceptCallback on_accept) override {
    return network_->listen_unix(path, std::move(on_accept));
  }

  Ipc* get_ipc() override { return network_->get_ipc(); }

  std::unique_ptr<Connection> connect(const std::string& address,
                                      const ConnectOptions& options) override {
    return std::make_unique<FilteredConnection>(process_, network_->connect(address, options),
                                                filter_);
  }

 private:
  SimProcess& process_;
  std::unique_ptr<Network> network_;
  FrameFilter& filter_;
};

}  // namespace

bool is_synchronization_scan(const Frame& frame) {
  pb::PeerMessage message;
  return frame.type == MessageType::kPeer && frame.parse(message) &&
         message.sync_request().has_scan() &&
         message.sync_request().scan().purpose() == pb::ScanRequest::SYNCHRONIZATION;
}

std::unique_ptr<Network> create_filtered_network(SimProcess& process,
                                                 std::unique_ptr<Network> network,
                                                 FrameFilter& filter) {
  return std::make_unique<FilteredNetwork>(process, std::move(network), filter);
}

}  // namespace flowdisk::sim
