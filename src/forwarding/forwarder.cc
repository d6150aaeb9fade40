#include "forwarding/forwarder.h"

#include <algorithm>

#include "protocol/connection_class.h"
#include "protocol/parse_budget.h"
#include "qos/saturation.h"

namespace flowdisk {
namespace {

/// Above this, a relay stops reading from the opposite connection.
constexpr size_t kMaxQueuedBytes = 1 * kMiB;
/// Per host and server. Relays that a host has left stay until they have been silent.
constexpr size_t kMaxRelayCount = 8;
/// Per relay. Only requests that are never answered accumulate to this.
constexpr size_t kMaxTimedRequestCount = 65'536;
/// Requests beyond this pass the gate at once. It bounds the data of writes at 256 MiB.
constexpr size_t kMaxWaitingBytes = 256 * kMiB;
/// See `SurplusBudget::set_nominal_rate`.
constexpr double kNominalRate = 10'000;

Result<size_t> find_relay_target(const pb::ForwardRequest& request,
                                 const std::vector<ServerDescription>& servers) {
  // A removed server precedes the one that has taken its name.
  for (size_t index = servers.size(); index-- > 0;) {
    if (request.server_name().empty() ? index == request.server()
                                      : servers[index].name == request.server_name()) {
      return index;
    }
  }
  return make_error(ErrorCode::kNotFound, "cannot forward to unknown server {} {:?}",
                    request.server(), request.server_name());
}

}  // namespace

Forwarder::Forwarder(EventLoop& loop, Network& network)
    : loop_(loop), network_(network), sweep_timer_(loop, [this] { close_silent_relays(); }) {
  gate_.get_budget().set_nominal_rate(kNominalRate);
  sweep_timer_.start_after(kDataLinkSilenceTimeout);
}

Result<> Forwarder::start_relay(std::unique_ptr<Channel>& host_channel,
                                const pb::ForwardRequest& request,
                                const std::vector<ServerDescription>& servers) {
  const Result<size_t> index = find_relay_target(request, servers);
  if (!index) {
    return std::unexpected(index.error());
  }
  const ServerDescription& server = servers[*index];
  const auto path = static_cast<uint32_t>(request.path() % server.addresses.size());
  const uint64_t id = next_id_++;
  Relay& relay = relays_[id];
  relay.id = id;
  relay.activity_time = loop_.now();
  limit_relays(relay_ids_[{host_channel->get_peer().name, server.name}], id);
  relay.host.channel = std::move(host_channel);
  relay.host.channel->set_callbacks(create_callbacks(relay, relay.host, relay.server));
  relay.server.channel = std::make_unique<Channel>(
      network_.connect(server.addresses[path],
                       {.peer = {Role::kServer, server.name}, .path = path}),
      create_callbacks(relay, relay.server, relay.host));
  pb::ClientMessage introduction;
  introduction.set_forwarded_host(relay.host.channel->get_peer().name);
  relay.server.channel->send(MessageType::kClient, introduction);
  return {};
}

bool Forwarder::is_saturated() const {
  const Time now = loop_.now();
  const SurplusBudget& budget = gate_.get_budget();
  const Duration own_delay = budget.get_delay() - server_queue_delay_.get_value(now);
  return (budget.is_limiting(now) || budget.is_overloaded(now)) &&
         flowdisk::is_saturated(own_delay, budget.get_throughput(now)) &&
         2 * own_delay > budget.get_delay();
}

void Forwarder::limit_relays(std::vector<uint64_t>& ids, uint64_t id) {
  std::erase_if(ids, [this](uint64_t other) { return !relays_.contains(other); });
  if (ids.size() >= kMaxRelayCount) {
    relays_.erase(std::ranges::min(
        ids, {}, [this](uint64_t other) { return relays_.at(other).activity_time; }));
  }
  ids.push_back(id);
}

void Forwarder::schedule_request(Relay& relay, const IoRequest& request, Payload payload) {
  const Time now = loop_.now();
  // The request may be invalid. The server checks it.
  JobTag tag = create_job_tag(request, !payload.data.empty(), now);
  tag.units = std::clamp<uint32_t>(tag.units, 1, count_units(kMaxFragmentBytes));
  if (tag.transit_delay) {
    *tag.transit_delay -= relay.server_delay;
  }
  ++relay.received_count;
  if (gate_.try_pass(tag) || waiting_bytes_ >= kMaxWaitingBytes) {
    forward_request(relay, request, payload);
    return;
  }
  waiting_bytes_ += sizeof(WaitingRequest) + payload.data.size();
  WaitingRequest& waiting = waiting_requests_.emplace_front();
  waiting.tag = tag;
  waiting.relay_id = relay.id;
  waiting.request = request;
  waiting.payload = std::move(payload);
  waiting.arrival_time = now;
  waiting.position = waiting_requests_.begin();
  gate_.push(waiting);
}

void Forwarder::release_request(WaitingRequest& waiting) {
  if (const auto entry = relays_.find(waiting.relay_id); entry != relays_.end()) {
    Relay& relay = entry->second;
    IoRequest& request = waiting.request;
    const Duration wait_time = loop_.now() - waiting.arrival_time;
    if (relay.wait_times.size() >= kMaxTimedRequestCount) {
      relay.wait_times.clear();
    }
    relay.wait_times[request.request_id] = wait_time;
    if (request.deadline_delay_us != kNoDeadline) {
      request.deadline_delay_us = static_cast<int32_t>(
          std::max<int64_t>(-kNoDeadline, request.deadline_delay_us - wait_time / 1us));
    }
    request.flags |= waiting.tag.is_overdue ? kIoFlagOverdue : 0;
    forward_request(relay, request, waiting.payload);
  }
  waiting_bytes_ -= sizeof(WaitingRequest) + waiting.payload.data.size();
  waiting_requests_.erase(waiting.position);
}

void Forwarder::forward_request(Relay& relay, IoRequest request, const Payload& payload) {
  ++relay.forwarded_count;
  if (request.operation != Operation::kWrite || !payload.data.empty()) {
    forwarded_units_ += count_device_units(request.operation, request.length);
  }
  // The server would take this forwarder's queue for its own, and limit the direct hosts.
  request.transit_delay_us = kNoTransitDelay;
  relay.server.channel->send(MessageType::kIoRequest, view_bytes(request), payload);
  apply_backpressure(relay.host, relay.server);
}

void Forwarder::handle_host_frame(Relay& relay, Frame& frame) {
  if (const auto request = frame.decode<IoRequest>();
      request && frame.type == MessageType::kIoRequest) {
    schedule_request(relay, *request, std::move(frame.payload));
    return;
  }
  if (pb::ClientMessage message;
      frame.type == MessageType::kClient && parse_within_budget(frame.body, message)) {
    apply_connection_class(*relay.host.channel, message.ping().connection_class());
    apply_connection_class(*relay.server.channel, message.ping().connection_class());
    if (message.has_audit()) {
      message.mutable_audit()->set_forwarded_count(relay.forwarded_count);
      message.mutable_audit()->set_incomplete_count(relay.received_count - relay.forwarded_count);
      relay.server.channel->send(frame.type, message);
      return;
    }
    if (message.has_overdue_report()) {
      gate_.get_scheduler().mark_overdue(message.overdue_report().disk(),
                                         message.overdue_report().group(), loop_.now());
    }
  }
  relay.server.channel->send(frame.type, frame.body, frame.payload);
}

void Forwarder::handle_server_frame(Relay& relay, Frame& frame) {
  auto reply = frame.type == MessageType::kIoReply ? frame.decode<IoReply>() : std::nullopt;
  if (!reply) {
    if (pb::ClientMessage message;
        frame.type == MessageType::kClient && frame.parse(message) && message.has_notice()) {
      relay.server_queue_delay = message.notice().queue_delay_us() * 1us;
    }
    relay.host.channel->send(frame.type, frame.body, frame.payload);
    return;
  }
  if (const auto entry = relay.wait_times.extract(reply->request_id)) {
    // The wait at the gate is not a queue in the network.
    reply->residence_ns += entry.mapped().count();
  }
  if (reply->common_delay.has_value()) {
    relay.server_delay = reply->common_delay.get_value();
    reply->common_delay = ShortDuration(relay.server_delay + gate_.get_budget().get_delay());
  }
  server_queue_delay_.record_value(loop_.now(), relay.server_queue_delay);
  reply->load.has_backlog |= gate_.has_backlog() ? 1 : 0;
  relay.host.channel->send(frame.type, view_bytes(*reply), frame.payload);
}

void Forwarder::apply_backpressure(Endpoint& source, const Endpoint& destination) {
  if (destination.channel->get_queued_bytes() > kMaxQueuedBytes &&
      !std::exchange(source.is_paused, true)) {
    source.channel->set_reading(false);
  }
}

Channel::Callbacks Forwarder::create_callbacks(Relay& relay, Endpoint& endpoint,
                                               Endpoint& opposite) {
  Channel::Callbacks callbacks;
  callbacks.on_frame = [this, &relay, &endpoint, &opposite](Frame& frame) -> Result<> {
    endpoint.has_received_since_sweep = true;
    if (&endpoint == &relay.host) {
      relay.activity_time = loop_.now();
      handle_host_frame(relay, frame);
    } else {
      handle_server_frame(relay, frame);
    }
    apply_backpressure(endpoint, opposite);
    return {};
  };
  callbacks.on_closed = [this, id = relay.id](const Error&) { relays_.erase(id); };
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
