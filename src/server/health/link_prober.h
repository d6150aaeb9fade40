// Finds the neighbors that answer heartbeats but no large message, as after an MTU mismatch.
#pragma once

#include <map>

#include "server/health/network_probe.h"
#include "server/health/peer_monitor.h"

namespace flowdisk {

/// A healthy pool probes one link per server. A lost probe makes its sender and all of that
/// server's neighbors probe every link, and so does a server that is down.
class LinkProber {
 public:
  /// `speed_probe` changes its peer when it is late, so it shows a loss but not the link.
  LinkProber(const ServerContext& context, Network& network, PeerMonitor& monitor,
             const NetworkProbe& speed_probe);

  /// Returns true if large packets are lost on every path, on the connections of either server.
  bool drops_large_packets(ServerId neighbor) const;

 private:
  struct Target {
    std::unique_ptr<NetworkProbe> probe;
    Time send_time = Time::min();
  };

  void run_round();
  bool has_lost_probes(ServerId neighbor) const;
  bool should_probe_all() const;
  std::vector<ServerId> list_targets() const;

  const ServerContext context_;
  Network& network_;
  PeerMonitor& monitor_;
  const NetworkProbe& speed_probe_;
  std::map<ServerId, Target> targets_;
  bool probes_all_ = false;
  Timer round_timer_{context_.loop, [this] { run_round(); }};
};

}  // namespace flowdisk
