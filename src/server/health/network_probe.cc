#include "server/health/network_probe.h"

#include <algorithm>

#include "protocol/peer.pb.h"
#include "server/health/speed_comparison.h"

namespace flowdisk {
namespace {

/// Above the failure timeout, so that a queue that heartbeats survive closes no connection.
constexpr Duration kReplyTimeout = 2s;

}  // namespace

Duration NetworkProbe::get_latency() const {
  return unanswered_count_ > 0 ? std::max(round_trip_, context_.loop.now() - silence_start_)
                               : round_trip_;
}

void NetworkProbe::send_probe(std::span<const ServerId> peers) {
  const Time now = context_.loop.now();
  if (get_latency() > kLateProbeLatency) {
    link_index_ = (link_index_ + 1) % links_.size();
  }
  if (unanswered_count_++ == 0) {
    silence_start_ = now;
  }
  Link& link = links_[link_index_];
  if (!link.channel || std::ranges::count(peers, link.peer) == 0 ||
      (now - link.send_time.value_or(now) > kReplyTimeout && !link.channel->is_handshaking())) {
    connect(link_index_, peers[peer_index_++ % peers.size()]);
  } else if (!link.send_time) {
    has_sent_probe_ = true;
  }
  if (link.send_time) {
    return;
  }
  link.send_time = now;
  pb::PeerMessage message;
  message.set_pool_id(context_.maps.get_map().pool_id());
  message.set_connection_class(pb::CLASS_PRIORITY);
  message.mutable_probe();
  link.channel->send(MessageType::kPeer, message,
                     Payload::create(Buffer::allocate_zeroed(kProbeBytes)));
}

void NetworkProbe::connect(size_t link_index, ServerId peer) {
  const pb::ServerEntry& entry = context_.maps.get_map().servers(peer);
  const auto path = static_cast<uint32_t>(link_index % entry.addresses_size());
  Link& link = links_[link_index];
  link = {.peer = peer};
  link.channel = std::make_unique<Channel>(
      network_.connect(entry.addresses(path),
                       {.peer = {Role::kServer, entry.name()}, .path = path}),
      Channel::Callbacks{.on_frame =
                             [this, link_index](Frame&) {
                               handle_reply(link_index);
                               return Result<>();
                             },
                         .on_closed = [&link](const Error&) { link = {}; },
                         .on_connected =
                             [this, &link] {
                               link.send_time = context_.loop.now();
                               has_sent_probe_ = true;
                             }});
  link.channel->set_traffic_class(TrafficClass::kPriority);
}

void NetworkProbe::handle_reply(size_t link_index) {
  const std::optional<Time> send_time = std::exchange(links_[link_index].send_time, std::nullopt);
  if (!send_time) {
    return;
  }
  const Time now = context_.loop.now();
  unanswered_count_ = 0;
  has_sent_probe_ = false;
  round_trip_ = now - *send_time;
  shortest_round_trip_ = std::min(shortest_round_trip_, round_trip_);
  if (3 * round_trip_ <= 4 * shortest_round_trip_) {
    fast_reply_time_ = now;
  }
  if (round_trip_ <= kLateProbeLatency) {
    link_index_ = link_index;
    for (Link& link : links_) {
      if (&link != &links_[link_index]) {
        link = {};
      }
    }
  }
}

}  // namespace flowdisk
