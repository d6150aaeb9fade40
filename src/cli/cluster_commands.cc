// The subcommands of "cluster" that act on an existing local cluster.
#include <csignal>

#include "cli/cluster_up.h"
#include "cli/commands.h"
#include "cli/output.h"
#include "config/failure.h"
#include "launcher/local_cluster.h"

namespace flowdisk {
namespace {

using enum Parameter::Kind;

LocalCluster open_cluster(const Arguments& arguments) {
  return LocalCluster(arguments.get_string("--dir"));
}

std::vector<LocalNode> select_nodes(const Arguments& arguments, std::optional<NodeRole> role = {}) {
  return open_cluster(arguments).select_nodes(arguments.get_strings("NODE"), role);
}

void shut_down_cluster(const Arguments& arguments) { open_cluster(arguments).shut_down(); }

void list_processes(const Arguments& arguments) {
  constexpr std::string_view kStateNames[] = {"stopped", "running", "paused"};
  const LocalCluster cluster = open_cluster(arguments);
  ApiClient client(load_client_config(cluster.get_directory().get_client_file()));
  Document processes = Document::array();
  for (const LocalNode& node : cluster.list_nodes()) {
    const auto pid = node.find_pid();
    const ProcessState state = node.get_state();
    const bool is_leader = node.get_role() == NodeRole::kManager &&
                           state == ProcessState::kRunning &&
                           client.is_leader(node.get_config().self.get_api_endpoint().to_url());
    processes.push_back({{"name", node.get_name()},
                         {"role", get_role_name(node.get_role())},
                         {"pid", pid ? Document(*pid) : Document()},
                         {"state", kStateNames[static_cast<size_t>(state)]},
                         {"leader", is_leader}});
  }
  const Columns columns{
      {"NAME", "name"}, {"ROLE", "role"}, {"PID", "pid"}, {"STATE", "state"}, {"LEADER", "leader"}};
  print_result(arguments, processes, format_table(processes, columns));
}

void kill_selected(const Arguments& arguments) {
  signal_nodes(select_nodes(arguments), SIGKILL, ProcessState::kStopped);
}

void stop_selected(const Arguments& arguments) {
  stop_nodes(select_nodes(arguments), arguments.contains("--planned"));
}

void pause_selected(const Arguments& arguments) {
  signal_nodes(select_nodes(arguments), SIGSTOP, ProcessState::kPaused);
}

void resume_selected(const Arguments& arguments) {
  signal_nodes(select_nodes(arguments), SIGCONT, ProcessState::kRunning);
}

void start_selected(const Arguments& arguments) {
  open_cluster(arguments).start_nodes(select_nodes(arguments));
}

void wipe_selected(const Arguments& arguments) {
  kill_selected(arguments);
  std::ranges::for_each(select_nodes(arguments), &LocalNode::erase_state);
}

void slow_servers(const Arguments& arguments) {
  const double speed = arguments.get_number("--speed", 0.0001, 100);
  const std::vector<LocalNode> servers = select_nodes(arguments, NodeRole::kServer);
  for (const LocalNode& server : servers) {
    if (!server.get_config().self.device_model) {
      throw Failure("node '{}': has no device model, because --server-iops was 0",
                    server.get_name());
    }
  }
  for (const LocalNode& server : servers) {
    server.set_faults({.device_speed = speed});
  }
}

void cut_paths(const Arguments& arguments) {
  const std::string& selection = arguments.get_choice("--path", {"0", "1", "all"});
  const bool is_drop = arguments.get_choice("--mode", {"drop", "reset"}) == "drop";
  for (const LocalNode& host : select_nodes(arguments, NodeRole::kHost)) {
    InjectedFaults faults = load_injected_faults(host.get_config());
    for (uint32_t path = 0; path < kMaxPathCount; ++path) {
      if (selection == "all" || selection == std::to_string(path)) {
        faults.cut_paths[path] = is_drop ? PathFault::kDrop : PathFault::kReset;
      }
    }
    host.set_faults(faults);
  }
}

void restore_paths(const Arguments& arguments) {
  for (const LocalNode& host : select_nodes(arguments, NodeRole::kHost)) {
    host.set_faults({});
  }
}

}  // namespace

Command create_cluster_command() {
  const Parameter nodes{"NODE", "Names such as server-0", kList};
  std::vector<Command> subcommands{
      create_cluster_up_command(),
      {"down", "Stop every node and keep the data", {}, shut_down_cluster},
      {"ps", "List the nodes", {kJsonFlag}, list_processes},
      {"kill", "End nodes with SIGKILL", {nodes}, kill_selected},
      {"stop",
       "End nodes cleanly",
       {nodes,
        {"--planned", "Send servers SIGTERM, as a reboot does, so that no rebuild starts",
         Parameter::Kind::kFlag}},
       stop_selected},
      {"pause", "Suspend nodes with SIGSTOP", {nodes}, pause_selected},
      {"resume", "Continue paused nodes", {nodes}, resume_selected},
      {"start", "Start stopped nodes", {nodes}, start_selected},
      {"wipe", "Kill nodes and erase their data; they stay stopped", {nodes}, wipe_selected},
      {"slow",
       "Change the speed of servers' simulated devices",
       {nodes, {"--speed", "Factor; 1 restores", kRequired}},
       slow_servers},
      {"cut-path",
       "Cut hosts' direct paths to the servers",
       {nodes, {"--path", "0, 1 or all", kRequired}, {"--mode", "drop or reset", kRequired}},
       cut_paths},
      {"restore-path", "Restore hosts' paths", {nodes}, restore_paths},
  };
  for (Command& subcommand : subcommands) {
    subcommand.parameters.push_back({"--dir", "The cluster's directory", kRequired});
  }
  return {.name = "cluster",
          .description = "Run a test cluster on this machine and inject faults",
          .subcommands = std::move(subcommands)};
}

}  // namespace flowdisk
