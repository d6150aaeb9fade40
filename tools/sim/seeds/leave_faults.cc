// The faults of a `FaultInjector` that start leaves, and those that hit them.
#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include "placement/machines.h"
#include "placement/membership_change.h"
#include "sim/seeds/fault_injector.h"

namespace flowdisk::sim {

bool FaultInjector::reboot_servers() {
  const pb::ClusterMap& map = cluster_.get_map();
  const auto machines = list_machines(map);
  std::vector<ServerId> ids = random_.choose_element(machines);
  if (random_.generate_bool(0.5)) {
    ids = {random_.choose_element(ids)};
  }
  std::erase_if(ids, [this](ServerId server) {
    return server >= cluster_.get_servers().size() || !cluster_.get_server(server).is_running();
  });
  std::vector<Eviction> evictions;
  std::vector<ServerNode*> servers;
  std::vector<std::string> names;
  for (const ServerId server : ids) {
    evictions.push_back({server});
    servers.push_back(&cluster_.get_server(server));
    names.push_back(servers.back()->get_name());
  }
  if (ids.empty() ||
      (is_single_ && summarize_groups(evict_servers(map, evictions)).unavailable_count > 0)) {
    return false;
  }
  std::ranges::for_each(servers, &ServerNode::terminate);
  return schedule_undo(fmt::format("{} get SIGTERM, and stay down", names),
                       [servers, kind = choose_crash_kind()] {
                         for (ServerNode* server : servers) {
                           // Another fault may have started it again.
                           if (server->is_terminating() || !server->is_running()) {
                             server->restart(kind);
                           }
                         }
                       });
}

void FaultInjector::run_bursts() {
  do {
    std::ranges::for_each(guests_, &Guest::submit_burst);
    cluster_.run_for(choose_duration(1ms, 3s));
  } while (random_.generate_bool(0.5));
}

bool FaultInjector::roll_back_during_leave() {
  if (!has_leaves_ || random_.generate_bool(0.5) || corrupted_server_ != nullptr ||
      !cluster_.wait_until([this] { return is_pool_balanced(); })) {
    return false;
  }
  is_verifying_image_ = false;
  std::ranges::for_each(guests_, &Guest::start_workload);
  const pb::Group group = random_.choose_element(cluster_.get_map().groups());
  const int member_index = random_.generate_bool(0.5) ? 0 : 1;
  ServerNode& server = cluster_.get_server(group.members(member_index).server());
  ServerNode& partner = cluster_.get_server(group.members(1 - member_index).server());

  run_bursts();
  DeviceImage image =
      random_.generate_bool(0.9) ? server.device.get_durable_image() : DeviceImage();
  run_bursts();
  spdlog::info("{} gets SIGTERM", server.get_name());
  server.terminate();
  cluster_.wait_until([&] { return !server.is_running(); });
  const ServerId id = group.members(member_index).server();
  removed_devices_.push_back(
      {id, cluster_.get_map().servers(id).incarnation(), server.device.get_durable_image()});
  server.device.restore_image(std::move(image));
  run_bursts();
  if (random_.generate_bool(0.5)) {
    spdlog::info("{} has no power", partner.get_name());
    partner.crash(CrashKind::kPowerLoss);
  }
  spdlog::info("{} starts with an old image or an empty device", server.get_name());
  server.start();
  run_bursts();
  if (random_.generate_bool(0.3)) {
    cut_pool_power();
    undo_faults();
  }
  cluster_.run_for(choose_duration(1ms, 8s));
  partner.start();
  return_last_copies();
  return true;
}

bool FaultInjector::crash_during_slow_leaves() {
  if (!has_leaves_ || random_.generate_bool(0.5) ||
      !cluster_.wait_until([this] { return is_pool_balanced(); })) {
    return false;
  }
  is_verifying_image_ = false;
  std::ranges::for_each(guests_, &Guest::start_workload);
  Simulation& simulation = cluster_.get_simulation();
  for (uint64_t count = random_.generate_between(1, 3); count > 0; --count) {
    const pb::ClusterMap& map = cluster_.get_map();
    const ServerId id =
        random_.choose_element(random_.choose_element(map.groups()).members()).server();
    const std::string& name = cluster_.get_server(id).get_name();
    spdlog::info("{} is starved of CPU time", name);
    simulation.set_cpu_options(name,
                               {.speed = 1, .steal_fraction = 0.8, .steal_pause = {50ms, 100ms}});
    cluster_.wait_until([&] { return is_on_leave(map.servers(static_cast<int>(id))); }, 5s);
    run_bursts();
  }
  for (uint64_t count = random_.generate_between(1, 3); count > 0; --count) {
    if (random_.generate_bool(0.15)) {
      cut_pool_power();
    } else if (random_.generate_bool(0.3)) {
      random_.generate_bool(0.5) ? crash_server() : reboot_servers();
    } else {
      ServerNode* server = choose_needed_server();
      crash_node(server != nullptr ? *server : choose_server());
    }
    run_bursts();
  }
  for (const ServerNode* server : cluster_.get_servers()) {
    simulation.set_cpu_options(server->get_name(), {});
  }
  heal_faults();
  return true;
}

}  // namespace flowdisk::sim
