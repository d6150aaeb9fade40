// The faults of a `FaultInjector` that hit a group while one of its copies is out or catching up.
#include <spdlog/spdlog.h>

#include "placement/merge.h"
#include "sim/seeds/fault_injector.h"

namespace flowdisk::sim {

// The disks are small, so a synchronization would otherwise end within milliseconds.
bool FaultInjector::stall_synchronizations() {
  for (ServerNode* server : cluster_.get_servers()) {
    server->frame_filter = [this](const Identity&, const Frame& frame) {
      return is_synchronization_scan(frame) && random_.generate_bool(0.9) ? kDropFrame
                                                                          : kDeliverFrame;
    };
  }
  return schedule_undo(
      "synchronizations stall",
      [this] {
        for (ServerNode* server : cluster_.get_servers()) {
          server->frame_filter = nullptr;
          // Ends the waits for the dropped scans.
          for (const ServerNode* peer : cluster_.get_servers()) {
            cluster_.get_network().reset_connections({server->get_name(), peer->get_name()});
          }
        }
      },
      8s);
}

ServerNode* FaultInjector::choose_needed_server() {
  const pb::ClusterMap& map = cluster_.get_map();
  std::vector<ServerNode*> servers;
  for (const pb::Group& group : map.groups()) {
    if (count_live_copies(map, group) < 2) {
      for (const ServerId server : list_merged_servers(group)) {
        servers.push_back(&cluster_.get_server(server));
      }
    }
  }
  return servers.empty() ? nullptr : random_.choose_element(servers);
}

bool FaultInjector::crash_needed_server() {
  ServerNode* server = choose_needed_server();
  if (server == nullptr) {
    return crash_server() && stall_synchronizations();
  }
  if (random_.generate_bool(0.5)) {
    crash_host(random_.choose_element(guests_).get_host());
  }
  return crash_node(*server);
}

void FaultInjector::crash_machines(const std::vector<ServerNode*>& servers, bool has_host) {
  for (Guest& guest : guests_) {
    guest.submit_burst();
  }
  cluster_.run_for(choose_duration(10us, 20ms));
  const CrashKind kind = choose_crash_kind();
  for (ServerNode* server : servers) {
    spdlog::info("{} crashes", server->get_name());
    server->crash(kind);
  }
  if (has_host) {
    HostNode& host = random_.choose_element(guests_).get_host();
    crash_host(host);
    process_.schedule_after(choose_duration(1ms, 2s), [&host] { host.start(); });
  }
}

void FaultInjector::fail_servers_in_turn() {
  burst_timer_.cancel();
  cluster_.run_for(1s);
  stall_synchronizations();
  const pb::ClusterMap& map = cluster_.get_map();
  if (random_.generate_bool(0.15)) {
    crash_machines(cluster_.get_servers(), random_.generate_bool(0.5));
    std::ranges::for_each(cluster_.get_servers(), &Node::start);
    return;
  }
  for (uint64_t count = random_.generate_between(2, 3); count > 0; --count) {
    ServerNode* needed_server = choose_needed_server();
    ServerNode& server =
        needed_server != nullptr && random_.generate_bool(0.7) ? *needed_server : choose_server();
    const ServerId id = find_server(map, server.get_name()).value();
    // The server then runs, but has not rejoined at the next failure. A host's crash with it would
    // make a true dispute possible.
    const bool stays_out = count == 2 && random_.generate_bool(0.4);
    if (count > 1 && has_leaves_ && random_.generate_bool(0.7)) {
      server.terminate();
      cluster_.wait_until([&] { return !server.is_running(); });
    } else {
      crash_machines({&server}, !stays_out && random_.generate_bool(0.5));
    }
    if (count == 1) {
      return;
    }
    cluster_.wait_until([&] { return !map.servers(static_cast<int>(id)).is_up(); });
    cluster_.run_for(random_.generate_duration({0s, 4s}));
    server.start();
    if (!stays_out) {
      cluster_.wait_until([&] {
        return map.servers(static_cast<int>(id)).is_up() &&
               std::ranges::none_of(map.groups(), has_arbiters);
      });
    }
    cluster_.run_for(random_.generate_duration({1s, 1500ms}));
  }
}

}  // namespace flowdisk::sim
