// The faults of a `FaultInjector` that leave a server alive, but too slow to serve.
#include <spdlog/spdlog.h>

#include "sim/seeds/fault_injector.h"

namespace flowdisk::sim {
namespace {

/// Long enough for an eviction.
constexpr Duration kMinDuration = 3s;

}  // namespace

bool FaultInjector::starve_server() {
  Simulation& simulation = cluster_.get_simulation();
  const std::string& machine = choose_server().get_name();
  const Duration pause = choose_duration(20ms, 200ms);
  simulation.set_cpu_options(machine, {.speed = 1,
                                       .steal_fraction = 0.7 + 0.1 * random_.generate_fraction(),
                                       .steal_pause = {pause / 2, pause}});
  return schedule_undo(
      machine + " is starved of CPU time",
      [&simulation, &machine] { simulation.set_cpu_options(machine, {}); }, kMinDuration);
}

bool FaultInjector::slow_link() {
  SimNetwork& network = cluster_.get_network();
  const std::string& machine = choose_server().get_name();
  const Duration latency = choose_duration(20ms, 200ms);
  network.set_machine_conditions(
      machine, {.latency = {latency, latency},
                .bytes_per_second = random_.generate_between(100, 400) * kUnitBytes});
  return schedule_undo(
      machine + " has a slow link",
      [&network, &machine] { network.set_machine_conditions(machine, {}); }, kMinDuration);
}

bool FaultInjector::drop_large_packets() {
  LinkFilter link{.source = choose_server().get_name(), .min_packet_bytes = 1501};
  if (random_.generate_bool(0.25)) {
    link.path = static_cast<uint32_t>(random_.generate_below(kMaxPathCount));
  }
  return block_links(fmt::format("{} drops large packets on {}", link.source,
                                 link.path ? "one path" : "all paths"),
                     {link}, kMinDuration);
}

}  // namespace flowdisk::sim
