// The commands that configure and run nodes.
#include "cli/api_client.h"
#include "cli/commands.h"
#include "cli/generation.h"
#include "cli/output.h"
#include "config/failure.h"
#include "node/etcd_member.h"
#include "node/etcd_removal.h"
#include "node/node_process.h"

namespace flowdisk {
namespace {

/// The leader knows an idle node that is down only from its own, possibly older, cluster file.
void check_known_nodes(const Arguments& arguments) {
  const std::optional<ClusterConfig> cluster =
      load_generated_cluster({get_client_config_path(arguments).parent_path()});
  if (!cluster) {
    return;
  }
  std::set<std::string> known_names;
  for (const Document& node : ApiClient(arguments).list_items("/v1/nodes")) {
    known_names.insert(node.at("name").get<std::string>());
  }
  for (const NodeRole role : {NodeRole::kCoordinator, NodeRole::kHost}) {
    for (const NodeEntry* node : cluster->list_nodes(role)) {
      if (!known_names.contains(node->name)) {
        throw Failure(
            "{} '{}' of the cluster file has reported no version to the leader; start it, or use "
            "--force",
            get_role_name(role), node->name);
      }
    }
  }
}

NodeConfig load_config_of_role(const Arguments& arguments, NodeRole role) {
  NodeConfig config = load_node_config(arguments.get_string("--config"));
  if (config.self.role != role) {
    arguments.fail("--config", fmt::format("expected the role {}, but node '{}' has the role {}",
                                           get_role_name(role), config.self.name,
                                           get_role_name(config.self.role)));
  }
  return config;
}

void generate_configuration(const Arguments& arguments) {
  const Path path = arguments.get_string("FILE");
  const ClusterDirectory output{arguments.get_string("--output")};
  const ClusterConfig cluster =
      generate_and_revoke(path, output,
                          {.reissued_names = arguments.get_strings("--reissue"),
                           .is_forced = arguments.contains("--force")});
  fmt::print("{} node directories are in {}\nThe client configuration is {}\n",
             cluster.nodes.size(), output.get_node_directory("").string(),
             output.get_client_file().string());
}

void check_configuration(const Arguments& arguments) {
  const Path path = arguments.get_string("FILE");
  const ClusterConfig cluster = parse_cluster_config(read_file(path), path);
  Document nodes = Document::array();
  for (const NodeEntry& node : cluster.nodes) {
    nodes.push_back({{"name", node.name},
                     {"role", get_role_name(node.role)},
                     {"addresses", node.describe_server().addresses},
                     {"failure_domain", node.failure_domain},
                     {"device", node.device.string()},
                     {"size_bytes", node.device_size ? Document(*node.device_size) : Document()}});
  }
  const Columns columns{{"NAME", "name"},
                        {"ROLE", "role"},
                        {"ADDRESSES", "addresses"},
                        {"DOMAIN", "failure_domain"},
                        {"DEVICE", "device"}};
  print_result(arguments, nodes, format_table(nodes, columns));
}

}  // namespace

Command create_config_command() {
  const Parameter file{"FILE", "The cluster file", Parameter::Kind::kRequired};
  const Parameter output{"--output", "Output directory; existing keys in it are kept",
                         Parameter::Kind::kRequired};
  const Parameter reissue{"--reissue", "A node or client that gets a new key; revokes its old ones",
                          Parameter::Kind::kList};
  const Parameter force{"--force",
                        "Revoke a removed key that is in use or from another copy of the output, "
                        "or accept an edit that no running pool can apply",
                        Parameter::Kind::kFlag};
  return {
      .name = "config",
      .description = "Prepare a deployment from a cluster file",
      .subcommands = {
          {"check", "Validate the file and list its nodes", {file, kJsonFlag}, check_configuration},
          {"generate",
           "Write the files of every node and client, and revoke the keys of removed ones",
           {file, output, reissue, force},
           generate_configuration},
      }};
}

Command create_node_command() {
  return {"node",
          "Run the node that --config selects, whatever its role, or a subcommand",
          {},
          [](const Arguments& arguments) {
            run_node(load_node_config(arguments.get_string("--config")));
          },
          {create_list_command("/v1/nodes", {{"NAME", "name"},
                                             {"ROLE", "role"},
                                             {"CONNECTED", "connected"},
                                             {"VERSION", "version"},
                                             {"CERTIFICATE EXPIRY", "certificate_expiry"}})}};
}

Command create_upgrade_command() {
  const auto finalize_upgrade = [](const Arguments& arguments) {
    if (!arguments.contains("--force")) {
      check_known_nodes(arguments);
    }
    ApiClient(arguments).send_request("POST", "/v1/upgrade/finalize",
                                      {{"force", arguments.contains("--force")}});
  };
  return {.name = "upgrade",
          .description = "End an upgrade",
          .subcommands = {
              {"finalize",
               "Enable this version's formats and features; no node can be rolled back then",
               {{"--force", "Proceed although some nodes are down", Parameter::Kind::kFlag}},
               finalize_upgrade}}};
}

Command create_role_command(NodeRole role, std::vector<Command> subcommands) {
  return {
      .name = std::string(get_role_name(role)),
      .description = fmt::format("Run the {} node that --config selects{}", get_role_name(role),
                                 subcommands.empty() ? "" : ", or a subcommand"),
      .run = [role](const Arguments& arguments) { run_node(load_config_of_role(arguments, role)); },
      .subcommands = std::move(subcommands)};
}

std::vector<Command> create_etcd_subcommands() {
  const auto allow_bootstrap = [](const Arguments& arguments) {
    allow_etcd_bootstrap(load_config_of_role(arguments, NodeRole::kEtcd));
  };
  const auto remove_member = [](const Arguments& arguments) {
    remove_etcd_member(load_client_config(get_client_config_path(arguments)), arguments.get_name());
  };
  return {{"remove",
           "Remove a stopped member that the cluster file no longer has",
           {kNameParameter},
           remove_member},
          {"bootstrap",
           "Let this member's next start create a new, empty etcd cluster",
           {},
           allow_bootstrap}};
}

}  // namespace flowdisk
