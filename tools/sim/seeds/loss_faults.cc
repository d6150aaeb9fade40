// The accepted loss of a `FaultInjector`.
#include <spdlog/spdlog.h>

#include "sim/seeds/fault_injector.h"

namespace flowdisk::sim {

bool FaultInjector::accept_loss(absl::FunctionRef<void()> run_operations) {
  if (corrupted_server_ != nullptr || !cluster_.wait_until_replicated()) {
    return false;
  }
  const auto group = static_cast<int>(random_.generate_below(cluster_.get_map().groups_size()));
  const int member_index = random_.generate_bool(0.5) ? 0 : 1;
  ServerNode& survivor =
      cluster_.get_server(cluster_.get_map().groups(group).members(member_index).server());
  std::ranges::for_each(guests_, &Guest::start_workload);
  set_scans_dropped(true);
  run_operations();
  spdlog::info("{} leaves before a loss", survivor.get_name());
  survivor.crash(choose_crash_kind());
  cluster_.run_for(3s);
  run_operations();
  cluster_.run_for(choose_duration(1ms, 2s));

  std::vector<ServerNode*> lost_servers;
  for (const pb::Member& member : cluster_.get_map().groups(group).members()) {
    if (ServerNode& server = cluster_.get_server(member.server()); &server != &survivor) {
      lost_servers.push_back(&server);
      server.crash(CrashKind::kPowerLoss);
    }
  }
  set_scans_dropped(false);
  survivor.start();
  cluster_.run_for(5s);
  for (ServerNode* server : lost_servers) {
    const ApiResult result =
        cluster_.call_api("POST", fmt::format("/v1/servers/{}/abandon", server->get_name()),
                          {{"accept_data_loss", true}});
    spdlog::info("abandoning {}: {}", server->get_name(), result.body.dump());
    if (result.status != 200) {
      server->start();
    }
  }
  return true;
}

}  // namespace flowdisk::sim
