#include <cstdio>

#include "cli/commands.h"
#include "config/failure.h"
#include "node/holder_process.h"

namespace flowdisk {
namespace {

Command create_root_command() {
  return {
      .name = "flowdisk",
      .description = "A clustered store for VM disks with a minimum and maximum I/O rate per disk",
      .subcommands = {
          create_status_command(),
          create_top_command(),
          create_disk_command(),
          create_snapshot_command(),
          create_policy_command(),
          create_flow_command(),
          create_event_command(),
          create_capacity_command(),
          create_wait_command(),
          create_api_command(),
          create_cluster_command(),
          create_config_command(),
          create_revocation_command(),
          create_upgrade_command(),
          create_metadata_command(),
          create_orphan_command(),
          create_libvirt_hook_command(),
          create_node_command(),
          create_role_command(NodeRole::kServer, create_server_subcommands()),
          create_role_command(NodeRole::kHost, create_host_subcommands()),
          create_role_command(NodeRole::kCoordinator, create_coordinator_subcommands()),
          create_role_command(NodeRole::kManager),
          create_role_command(NodeRole::kEtcd, create_etcd_subcommands()),
      }};
}

}  // namespace
}  // namespace flowdisk

int main(int argc, char** argv) {
  try {
    if (argc > 0 && argv[0] == flowdisk::kSocketHolderName) {
      flowdisk::run_socket_holder(std::span(argv, argc).subspan(1));
    }
    flowdisk::run_command_line(flowdisk::create_root_command(), argc, argv);
    if (std::fflush(stdout) != 0) {
      throw flowdisk::Failure("cannot write standard output: {}", flowdisk::describe_errno());
    }
    return 0;
  } catch (const std::exception& error) {
    // The message quotes the user's values, which may contain line breaks or escape sequences.
    std::fprintf(stderr, "flowdisk: %s\n",
                 flowdisk::replace_control_characters(error.what()).c_str());
    return 1;
  }
}
