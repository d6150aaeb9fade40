#include "load/timeline.h"

#include <algorithm>

#include "base/checksum.h"
#include "load/clock.h"
#include "load/cpu_starvation.h"
#include "load/interruption.h"

namespace flowdisk::load {
namespace {

std::string find_busiest_coordinator(const Administrator& administrator, TimelineResult& result) {
  const Json coordinators = administrator.get_resource("/v1/coordinators").at("items");
  std::pair<double, std::string> busiest;
  double total_units = 0;
  for (const Json& coordinator : coordinators) {
    const double units = coordinator.at("forwarded_units");
    busiest = std::max(busiest, {units, coordinator.at("name").get<std::string>()});
    total_units += units;
  }
  if (total_units > 0) {
    result.figures["coordinator_imbalance"] =
        busiest.first * static_cast<double>(coordinators.size()) / total_units;
  }
  return busiest.second;
}

void resolve_nodes(const Administrator& administrator, FaultStep& step, TimelineResult& result) {
  for (std::string& node : step.nodes) {
    if (node == kLeadingManager) {
      node = administrator.get_resource("/v1/status").at("leader");
    } else if (node == kBusiestCoordinator) {
      node = find_busiest_coordinator(administrator, result);
    }
  }
}

void move_disks(const Administrator& administrator, const FaultStep& step, Generator& generator) {
  std::vector<DiskPlan> disks;
  std::map<std::string, size_t> indexes;
  generator.visit_drivers([&](DiskDriver& driver) {
    if (std::ranges::count(step.nodes, driver.get_plan().info.host) > 0) {
      driver.depose_owner();
      indexes[driver.get_plan().info.name] = disks.size();
      disks.emplace_back(driver.get_plan()).info.host = step.destination;
    }
  });
  administrator.attach_disks(disks, true);
  generator.visit_drivers([&](DiskDriver& driver) {
    if (const auto index = indexes.find(driver.get_plan().info.name); index != indexes.end()) {
      driver.set_address(disks[index->second].address);
    }
  });
}

/// `threads` has an entry for each starved node.
void starve_nodes(const TestCluster& cluster, const FaultStep& step, uint64_t seed,
                  std::map<std::string, std::jthread>& threads) {
  for (const Json& node : Json::parse(cluster.control_nodes("ps", {"--json"}))) {
    const std::string name = node.at("name");
    seed = mix_bits(seed + 1);
    if (std::ranges::count(step.nodes, name) > 0) {
      threads.erase(name);
      if (step.speed < 1) {
        threads[name] = starve_process(node.at("pid"), step.speed, step.mean_pause_seconds, seed);
      }
    }
  }
}

Arguments format_arguments(const FaultStep& step) {
  Arguments arguments = step.nodes;
  if (step.action == "cut-path") {
    arguments.insert(arguments.end(), {"--path", step.path, "--mode", step.mode});
  } else if (step.action == "slow") {
    arguments.push_back(fmt::format("--speed={}", step.speed));
  } else if (step.is_planned) {
    arguments.push_back("--planned");
  }
  return arguments;
}

}  // namespace

TimelineResult run_timeline(const Scenario& scenario, const TestCluster& cluster,
                            Generator& generator) {
  const Administrator& administrator = cluster.get_administrator();
  const auto get_elapsed_seconds = [&] {
    return to_seconds(read_monotonic_clock() - generator.get_start_time());
  };
  TimelineResult result;
  double delay_seconds = 0;
  std::map<std::string, std::jthread> starvation_threads;
  for (FaultStep step : scenario.steps) {
    sleep_until(generator.get_start_time() + from_seconds(step.time + delay_seconds));
    resolve_nodes(administrator, step, result);
    step.time = get_elapsed_seconds();
    fmt::print(stderr, "{:7.2f} s: {}\n", step.time, describe_step(step));
    if (step.action == "wait-ready") {
      administrator.run_command({"wait", "--timeout=120"});
      delay_seconds += get_elapsed_seconds() - step.time;
    } else if (step.action == "move") {
      move_disks(administrator, step, generator);
    } else if (step.action == "starve") {
      starve_nodes(cluster, step, scenario.seed, starvation_threads);
    } else if (step.action == "command") {
      fmt::print(stderr, "{}", administrator.run_command(step.arguments));
    } else {
      cluster.control_nodes(step.action, format_arguments(step));
    }
    step.end_time = get_elapsed_seconds();
    result.figures["steps_after_workload"] += step.time > scenario.plan.duration ? 1 : 0;
    result.steps.push_back(std::move(step));
  }
  if (!starvation_threads.empty()) {
    sleep_until(generator.get_start_time() + from_seconds(scenario.plan.duration));
  }
  return result;
}

}  // namespace flowdisk::load
