// Each function describes one top-level command. docs/cli.md is the reference.
#pragma once

#include "cli/command.h"
#include "config/cluster_config.h"

namespace flowdisk {

Command create_api_command();
Command create_capacity_command();
Command create_cluster_command();
Command create_config_command();
Command create_disk_command();
Command create_event_command();
Command create_flow_command();
Command create_libvirt_hook_command();
Command create_metadata_command();
Command create_node_command();
Command create_orphan_command();
Command create_policy_command();
Command create_revocation_command();
Command create_snapshot_command();
Command create_status_command();
Command create_top_command();
Command create_upgrade_command();
Command create_wait_command();

/// Subcommands of "snapshot" and of "disk".
Command create_export_command();
Command create_import_command();

/// The command runs a node of `role` unless one of `subcommands` is given.
Command create_role_command(NodeRole role, std::vector<Command> subcommands = {});
std::vector<Command> create_coordinator_subcommands();
std::vector<Command> create_etcd_subcommands();
std::vector<Command> create_host_subcommands();
std::vector<Command> create_server_subcommands();

}  // namespace flowdisk
