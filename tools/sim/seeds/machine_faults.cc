// The faults of a `FaultInjector` that hit all servers of a machine, or all machines on a network.
#include <fmt/ranges.h>

#include "placement/machines.h"
#include "placement/map_transitions.h"
#include "sim/seeds/fault_injector.h"

namespace flowdisk::sim {
namespace {

/// Long enough for an eviction.
constexpr Duration kMinDuration = 3s;
constexpr size_t kLargePacketBytes = 1501;

}  // namespace

bool FaultInjector::fail_machine() {
  const pb::ClusterMap& map = cluster_.get_map();
  const auto machines = list_machines(map);
  std::vector<Eviction> evictions;
  std::vector<ServerNode*> servers;
  std::vector<std::string> names;
  for (const ServerId server : random_.choose_element(machines)) {
    if (server < cluster_.get_servers().size()) {
      evictions.push_back({server});
      servers.push_back(&cluster_.get_server(server));
      names.push_back(servers.back()->get_name());
    }
  }
  if (is_single_ && summarize_groups(evict_servers(map, evictions)).unavailable_count > 0) {
    return false;
  }
  if (random_.generate_bool(0.25)) {
    const auto set_stuck = [servers](bool is_stuck) {
      for (ServerNode* server : servers) {
        server->device.set_stuck(is_stuck);
      }
    };
    set_stuck(true);
    return schedule_undo(
        fmt::format("{} have stuck devices", names), [set_stuck] { set_stuck(false); },
        kMinDuration);
  }
  std::vector<LinkFilter> links = cluster_.list_outgoing_links(names);
  std::erase_if(links,
                [](const LinkFilter& link) { return link.destination == SimMetadata::kMachine; });
  const bool passes_small_packets = random_.generate_bool(0.4);
  for (LinkFilter& link : links) {
    link.min_packet_bytes = passes_small_packets ? kLargePacketBytes : 0;
  }
  return block_links(fmt::format("{} drop {} packets, except those of etcd", names,
                                 passes_small_packets ? "large" : "all"),
                     links, kMinDuration);
}

bool FaultInjector::block_outgoing_connections() {
  SimNetwork& network = cluster_.get_network();
  const std::string& machine = choose_server().get_name();
  network.set_connects_hanging(machine, true);
  network.reset_connections({machine});
  const auto partition = network.block_both_ways({machine, SimMetadata::kMachine});
  return schedule_undo(
      machine + " cannot open connections, also to etcd",
      [&network, &machine, partition] {
        network.set_connects_hanging(machine, false);
        network.heal(partition);
      },
      kMinDuration);
}

bool FaultInjector::fail_network() {
  const LinkFilter link{.path = static_cast<uint32_t>(random_.generate_below(kMaxPathCount)),
                        .min_packet_bytes = random_.generate_bool(0.7) ? kLargePacketBytes : 0};
  // The other network must carry a failover too.
  if (random_.generate_bool(0.7)) {
    crash_server();
  }
  return block_links(fmt::format("network {} drops packets of {} bytes or more", *link.path,
                                 link.min_packet_bytes),
                     {link}, kMinDuration);
}

}  // namespace flowdisk::sim
