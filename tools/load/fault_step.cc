#include "load/fault_step.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <set>
#include <span>

#include "config/table_reader.h"

namespace flowdisk::load {
namespace {

constexpr double kCrashStallGoalSeconds = 1;
constexpr double kSilentFailureStallGoalSeconds = 2.5;
/// For the client to connect to a moved disk and issue its backlog.
constexpr double kReconnectSeconds = 0.1;
/// A device at or below this share of its speed counts as failed.
constexpr double kStuckDeviceSpeed = 0.01;

bool is_one_of(std::string_view value, std::initializer_list<std::string_view> candidates) {
  return std::ranges::count(candidates, value) > 0;
}

bool is_stopping(const FaultStep& step) {
  return is_one_of(step.action, {"kill", "stop", "pause", "wipe"});
}

std::vector<std::string> select_nodes(const FaultStep& step, std::string_view role) {
  std::vector<std::string> nodes;
  std::ranges::copy_if(step.nodes, std::back_inserter(nodes),
                       [&](const std::string& node) { return node.starts_with(role); });
  return nodes;
}

FaultStep read_step(TableReader& table, const ClusterShape& cluster, double start_unix_time) {
  FaultStep step;
  const double unix_time =
      table.get_number("unix_time", start_unix_time, start_unix_time, start_unix_time + 86'400);
  step.time = table.get_number("time", unix_time - start_unix_time, 0, 86'400);
  step.action = table.get_string("action");
  step.is_outage = table.get_boolean("outage", false);
  step.is_failover = table.get_boolean("failover", false);
  const bool needs_hosts = is_one_of(step.action, {"cut-path", "restore-path", "move"});
  const char* other_role = step.action == "slow" ? "server" : "";
  step.nodes = read_node_names(table, "nodes", cluster, needs_hosts ? "host" : other_role);
  if (step.action == "cut-path") {
    step.path = table.find_choice("path", {"0", "1", "all"}).value_or("all");
    step.mode = table.find_choice("mode", {"drop", "reset"}).value_or("drop");
  } else if (is_one_of(step.action, {"slow", "starve"})) {
    step.speed = table.get_number("speed", 0, 0.0001, 1);
    if (step.speed == 0) {
      table.fail("speed", "required key is missing");
    }
    if (step.action == "starve") {
      step.mean_pause_seconds = table.get_number("pause_ms", 30, 1, 10'000) / 1e3;
    }
  } else if (step.action == "stop") {
    step.is_planned = table.get_boolean("planned", false);
  } else if (step.action == "move") {
    const std::vector<std::string> hosts = read_node_names(table, "destination", cluster, "host");
    if (hosts.size() != 1) {
      table.fail("destination", "expected one host");
    }
    step.destination = hosts.front();
  } else if (step.action == "command") {
    step.arguments = table.get_strings("arguments");
    if (step.arguments.empty()) {
      table.fail("arguments", "expected the arguments of flowdisk");
    }
  } else if (!is_stopping(step) &&
             !is_one_of(step.action, {"start", "resume", "restore-path", "wait-ready"})) {
    table.fail("action",
               "expected kill, stop, pause, resume, start, wipe, slow, starve, cut-path, "
               "restore-path, move, wait-ready or command");
  }
  if (step.nodes.empty() != is_one_of(step.action, {"wait-ready", "command"})) {
    table.fail("nodes", "expected nodes with every action but wait-ready and command");
  }
  table.reject_unknown_keys();
  return step;
}

/// Returns the time of the first of `later_steps` that restores one of `nodes`, or any node if
/// `nodes` is empty. Returns 0 without such a step.
double find_restore_time(const std::vector<std::string>& nodes,
                         std::span<const FaultStep> later_steps) {
  const auto restore = std::ranges::find_if(later_steps, [&](const FaultStep& step) {
    return is_one_of(step.action, {"start", "resume", "restore-path", "move"}) &&
           (nodes.empty() || std::ranges::find_first_of(step.nodes, nodes) != step.nodes.end());
  });
  return restore == later_steps.end() ? 0 : restore->time;
}

/// Follows the state of the servers and paths through a timeline.
class FaultTracker {
 public:
  /// Returns the change of live capacity, in servers.
  double apply_step(const FaultStep& step) {
    double change = 0;
    for (const std::string& name : select_nodes(step, "server")) {
      Server& server = servers_[name];
      change -= server.is_running ? server.speed : 0;
      if (step.action == "slow") {
        server.speed = step.speed;
      } else {
        server.is_running = !is_stopping(step);
      }
      change += server.is_running ? server.speed : 0;
    }
    for (const std::string& host : select_nodes(step, "host")) {
      if (step.action == "cut-path") {
        cut_hosts_.insert(host);
      } else if (step.action == "restore-path") {
        cut_hosts_.erase(host);
      }
    }
    return change;
  }

  /// Only the loss of something that carries a disk's I/O is a failover for that disk.
  void classify_failover(const FaultStep& step, check::Fault& fault) const {
    fault.is_failover = step.is_failover;
    const bool is_stuck = step.action == "slow" && step.speed <= kStuckDeviceSpeed;
    if (!is_stopping(step) && !is_stuck && !is_one_of(step.action, {"cut-path", "move"})) {
      return;
    }
    if (!select_nodes(step, "server").empty()) {
      fault.is_failover = !step.is_planned;
      fault.stall_goal = is_stuck || step.action == "pause" ? kSilentFailureStallGoalSeconds
                                                            : kCrashStallGoalSeconds;
      return;
    }
    fault.hosts = select_nodes(step, "host");
    if (fault.hosts.empty() || step.action == "cut-path") {
      fault.stall_goal = kCrashStallGoalSeconds;
    }
    if (!select_nodes(step, "coordinator").empty()) {
      fault.hosts.insert(fault.hosts.end(), cut_hosts_.begin(), cut_hosts_.end());
    }
    fault.is_failover = !fault.hosts.empty();
  }

 private:
  struct Server {
    bool is_running = true;
    double speed = 1;
  };

  std::map<std::string, Server> servers_;
  std::set<std::string> cut_hosts_;
};

}  // namespace

std::vector<FaultStep> read_fault_steps(TableReader& root, const ClusterShape& cluster,
                                        double start_unix_time) {
  std::vector<FaultStep> steps;
  for (TableReader& table : root.get_tables("fault")) {
    FaultStep step = read_step(table, cluster, start_unix_time);
    const auto position = std::ranges::upper_bound(steps, step.time, {}, &FaultStep::time);
    steps.insert(position, std::move(step));
  }
  return steps;
}

std::string describe_step(const FaultStep& step) {
  constexpr size_t kMaxListedNodeCount = 3;
  std::vector<std::string> words = {step.action};
  if (step.nodes.size() > kMaxListedNodeCount) {
    words.push_back(fmt::format("{} nodes ({} to {})", step.nodes.size(), step.nodes.front(),
                                step.nodes.back()));
  } else {
    words.insert(words.end(), step.nodes.begin(), step.nodes.end());
  }
  words.insert(words.end(), step.arguments.begin(), step.arguments.end());
  if (step.action == "cut-path") {
    words.push_back(fmt::format("(path {}, {})", step.path, step.mode));
  } else if (is_one_of(step.action, {"slow", "starve"})) {
    words.push_back(fmt::format("to speed {}", step.speed));
  } else if (step.action == "move") {
    words.push_back("to " + step.destination);
  }
  return fmt::format("{}", fmt::join(words, " "));
}

std::vector<check::Fault> derive_faults(const ClusterShape& cluster,
                                        const std::vector<FaultStep>& steps) {
  FaultTracker tracker;
  std::vector<check::Fault> faults;
  for (size_t index = 0; index < steps.size(); ++index) {
    const FaultStep& step = steps[index];
    if (step.action == "wait-ready") {
      continue;
    }
    check::Fault fault{step.time, describe_step(step)};
    fault.capacity_change = tracker.apply_step(step) * static_cast<double>(cluster.server_iops);
    fault.client_hold_end = step.action == "move" ? step.end_time + kReconnectSeconds : 0;
    tracker.classify_failover(step, fault);
    if (step.is_outage || (is_stopping(step) && select_nodes(step, "host") == step.nodes)) {
      fault.outage_end = find_restore_time(fault.hosts, std::span(steps).subspan(index + 1));
      fault.stall_goal = 0;
    }
    faults.push_back(std::move(fault));
  }
  return faults;
}

}  // namespace flowdisk::load
