#include "server/health/link_prober.h"

#include <algorithm>

namespace flowdisk {
namespace {

/// An unanswered probe is repeated in every round.
constexpr Duration kProbeInterval = 2s;

}  // namespace

LinkProber::LinkProber(const ServerContext& context, Network& network, PeerMonitor& monitor,
                       const NetworkProbe& speed_probe)
    : context_(context), network_(network), monitor_(monitor), speed_probe_(speed_probe) {
  round_timer_.start_after(kPeerHeartbeatInterval);
}

bool LinkProber::drops_large_packets(ServerId neighbor) const {
  return has_lost_probes(neighbor) ||
         monitor_.get_peer(neighbor).drop_report_time > context_.loop.now() - kMinFailureTimeout;
}

bool LinkProber::has_lost_probes(ServerId neighbor) const {
  const auto target = targets_.find(neighbor);
  // Where large packets are lost, so are those of a handshake.
  return target != targets_.end() && (probes_all_ ? target->second.probe->has_unanswered_probes()
                                                  : target->second.probe->has_lost_probes());
}

void LinkProber::run_round() {
  round_timer_.start_after(kPeerHeartbeatInterval);
  const Time now = context_.loop.now();
  probes_all_ = should_probe_all();
  const std::vector<ServerId> servers = list_targets();
  std::erase_if(targets_,
                [&](const auto& entry) { return std::ranges::count(servers, entry.first) == 0; });
  bool has_loss = speed_probe_.has_lost_probes();
  std::optional<ServerId> dropping_server;
  for (const ServerId server : servers) {
    Target& target = targets_[server];
    if (!target.probe) {
      target.probe = std::make_unique<NetworkProbe>(context_, network_);
    }
    // A probe counts as lost only beside an answered heartbeat.
    if (target.probe->get_unanswered_count() > 0
            ? monitor_.get_peer(server).reply_time > target.send_time
            : target.send_time <= now - kProbeInterval && monitor_.is_responsive(server)) {
      target.send_time = now;
      target.probe->send_probe({&server, 1});
    }
    if (context_.maps.get_map().servers(server).is_up()) {
      has_loss |= target.probe->has_lost_probes();
    } else if (has_lost_probes(server)) {
      dropping_server = server;
    }
  }
  monitor_.get_own_report().set_has_lost_probes(has_loss && context_.maps.is_up());
  monitor_.set_dropping_peer(dropping_server);
}

bool LinkProber::should_probe_all() const {
  return !context_.maps.get_own_entry().is_up() || monitor_.get_own_report().has_lost_probes() ||
         std::ranges::any_of(monitor_.get_neighbors(), [&](ServerId server) {
           return monitor_.is_responsive(server) &&
                  monitor_.get_peer(server).reply.has_lost_probes();
         });
}

std::vector<ServerId> LinkProber::list_targets() const {
  std::vector<ServerId> neighbors = monitor_.get_neighbors();
  // A server's own probes miss a fault that affects only the connections that it accepts. So its
  // predecessor probes it, also while it is down.
  std::ranges::rotate(neighbors, std::ranges::upper_bound(neighbors, context_.maps.get_own_id()));
  std::vector<ServerId> targets;
  bool needs_successor = context_.maps.is_up();
  for (const ServerId server : neighbors) {
    const bool is_up = context_.maps.get_map().servers(server).is_up();
    const bool is_successor = needs_successor && monitor_.is_responsive(server);
    if (is_successor || (probes_all_ && is_up)) {
      targets.push_back(server);
    }
    needs_successor &= !(is_successor && is_up);
  }
  return targets;
}

}  // namespace flowdisk
