#include "forwarding/forwarder.h"

namespace flowdisk {
namespace {

/// Above this, a relay stops reading from the opposite connection.
constexpr size_t kMaxQueuedBytes = 1 * kMiB;

}  // namespace

Forwarder::Forwarder(EventLoop& loop, Network& network)
    : network_(network), sweep_timer_(loop, [this] { close_silent_relays(); }) {
  sweep_timer_.start_after(kDataLinkSilenceTimeout);
}

Result<> Forwarder::start_relay(std::unique_ptr<Channel>& host_channel,
                                const pb::ForwardRequest& request,
                                const std::vector<ServerDescription>& servers) {
  if (request.server() >= servers.size()) {
    return make_error(ErrorCode::kNotFound, "cannot forward to unknown server {}",
                      request.server());
  }
  const ServerDescription& server = servers[request.server()];
  const auto path = static_cast<uint32_t>(request.path() % server.addresses.size());
  const uint64_t id = next_id_++;
  Relay& relay = relays_[id];
  relay.host.channel = std::move(host_channel);
  relay.host.channel->set_callbacks(create_callbacks(id, relay.host, relay.server));
  relay.server.channel = std::make_unique<Channel>(
      network_.connect(server.addresses[path],
                       {.peer = {Role::kServer, server.name}, .path = path}),
      create_callbacks(id, relay.server, relay.host));
  pb::ClientMessage introduction;
  introduction.set_forwarded_host(relay.host.channel->get_peer().name);
  relay.server.channel->send(MessageType::kClient, introduction);
  return {};
}

Channel::Callbacks Forwarder::create_callbacks(uint64_t id, Endpoint& endpoint,
                                               Endpoint& opposite) {
  Channel::Callbacks callbacks;
  callbacks.on_frame = [this, &endpoint, &opposite](Frame& frame) -> Result<> {
    endpoint.has_received_since_sweep = true;
    if (const auto request = frame.decode<IoRequest>();
        request && frame.type == MessageType::kIoRequest) {
      forwarded_units_ += count_device_units(request->operation, request->length);
      ++endpoint.request_count;
    }
    if (pb::ClientMessage message;
        frame.type == MessageType::kClient && frame.parse(message) && message.has_audit()) {
      message.mutable_audit()->set_forwarded_count(endpoint.request_count);
      opposite.channel->send(frame.type, message);
    } else {
      opposite.channel->send(frame.type, frame.body, frame.payload);
    }
    if (opposite.channel->get_queued_bytes() > kMaxQueuedBytes &&
        !std::exchange(endpoint.is_paused, true)) {
      endpoint.channel->set_reading(false);
    }
    return {};
  };
  callbacks.on_closed = [this, id](const Error&) { relays_.erase(id); };
  callbacks.on_drained = [&opposite] {
    if (std::exchange(opposite.is_paused, false)) {
      opposite.channel->set_reading(true);
    }
  };
  return callbacks;
}

void Forwarder::close_silent_relays() {
  for (auto relay = relays_.begin(); relay != relays_.end();) {
    relay = std::exchange(relay->second.host.has_received_since_sweep, false)
                ? std::next(relay)
                : relays_.erase(relay);
  }
  sweep_timer_.start_after(kDataLinkSilenceTimeout);
}

}  // namespace flowdisk
