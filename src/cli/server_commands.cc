#include "cli/commands.h"
#include "cli/latency_output.h"
#include "cli/output.h"
#include "config/generator.h"

namespace flowdisk {
namespace {

using enum Parameter::Kind;

/// Returns the server NAME of the cluster file, or with `accepts_machine`, the drives of the
/// machine NAME.
std::vector<ServerDescription> load_servers(const Arguments& arguments, bool accepts_machine) {
  const Path path =
      arguments.contains("--cluster-file")
          ? Path(arguments.get_string("--cluster-file"))
          : ClusterDirectory{get_client_config_path(arguments).parent_path()}.get_cluster_file();
  const ClusterConfig cluster = parse_cluster_config(read_file(path), path);
  std::vector<ServerDescription> servers;
  for (const NodeEntry* node : cluster.list_nodes(NodeRole::kServer)) {
    if (node->name == arguments.get_name() ||
        (accepts_machine && node->machine_name == arguments.get_name())) {
      servers.push_back(node->describe_server());
    }
  }
  if (servers.empty()) {
    arguments.fail("NAME", fmt::format("'{}' describes no server with this name", path.string()));
  }
  return servers;
}

Document encode_server(const ServerDescription& server) {
  Document body{{"addresses", server.addresses}};
  if (!server.failure_domain.empty()) {
    body["failure_domain"] = server.failure_domain;
  }
  return body;
}

Document add_overcommit_field(const Arguments& arguments, Document body) {
  if (arguments.contains("--allow-overcommit")) {
    body["allow_overcommit"] = true;
  }
  return body;
}

void add_server(const Arguments& arguments) {
  std::vector<ServerDescription> servers = load_servers(arguments, /*accepts_machine=*/true);
  ApiClient client(arguments);
  if (servers.front().name != arguments.get_name()) {
    const Document members = client.list_items("/v1/servers");
    std::erase_if(servers, [&](const ServerDescription& server) {
      return std::ranges::any_of(
          members, [&](const Document& member) { return member.at("name") == server.name; });
    });
    if (servers.empty()) {
      arguments.fail("NAME", "the pool has every drive of this machine");
    }
  }
  for (const ServerDescription& server : servers) {
    Document body = encode_server(server);
    body["name"] = server.name;
    client.send_request("POST", "/v1/servers", add_overcommit_field(arguments, body));
  }
}

void update_server(const Arguments& arguments) {
  ApiClient(arguments).send_request(
      "PUT", "/v1/servers/" + arguments.get_name(),
      add_overcommit_field(
          arguments, encode_server(load_servers(arguments, /*accepts_machine=*/false).front())));
}

void undrain_server(const Arguments& arguments) {
  ApiClient(arguments).send_request("POST", "/v1/servers/" + arguments.get_name() + "/undrain",
                                    add_overcommit_field(arguments, Document::object()));
}

void drain_server(const Arguments& arguments) {
  const std::string path = "/v1/servers/" + arguments.get_name();
  ApiClient client(arguments);
  Document server = client.send_request(
      "POST", path + "/drain", {{"allow_overcommit", arguments.contains("--allow-overcommit")}});
  while (arguments.contains("--wait") && server.at("mode") == "draining") {
    std::this_thread::sleep_for(1s);
    server = client.get_resource(path);
    const Document rebuild = client.get_resource("/v1/status").at("rebuild");
    fmt::print("{} holds {} groups{}\n", arguments.get_name(),
               format_value(server.at("group_count")),
               rebuild.is_null() ? "" : "; " + format_rebuild(rebuild));
    std::fflush(stdout);
  }
  if (server.at("mode") == "active") {
    arguments.fail("NAME", "the drain was cancelled");
  }
}

void abandon_server(const Arguments& arguments) {
  ApiClient(arguments).send_request(
      "POST", "/v1/servers/" + arguments.get_name() + "/abandon",
      add_overcommit_field(arguments,
                           {{"accept_data_loss", arguments.contains("--accept-data-loss")}}));
}

void reset_capacity(const Arguments& arguments) {
  ApiClient(arguments).send_request("POST", "/v1/capacity/reset");
}

}  // namespace

Command create_capacity_command() {
  return {.name = "capacity",
          .description = "Manage the capacity that admission counts on",
          .subcommands = {{"reset",
                           "Forget the stored measurements, after a change of hardware",
                           {},
                           reset_capacity}}};
}

std::vector<Command> create_server_subcommands() {
  const Columns columns = insert_latency_columns({{"NAME", "name"},
                                                  {"DOMAIN", "failure_domain"},
                                                  {"STATE", "state"},
                                                  {"MODE", "mode"},
                                                  {"CAN STOP", "can_stop"},
                                                  {"GROUPS", "group_count"},
                                                  {"UNITS/S", "device_iops"},
                                                  {"CAPACITY", "capacity_device_iops"},
                                                  {"USED", "used_bytes", format_bytes},
                                                  {"SIZE", "capacity_bytes", format_bytes},
                                                  {"REBUILD", "rebuild", format_rebuild},
                                                  {"PROBLEM", "problem"}},
                                                 "used_bytes");
  const Parameter cluster_file{"--cluster-file",
                               "By default, cluster.toml beside the client configuration"};
  const Parameter overcommit{"--allow-overcommit", "Continue although the pool becomes nearly full",
                             kFlag};
  Columns details = columns;
  details.insert(details.end(), {{"PLANNED", "planned_device_iops"},
                                 {"BOTTLENECK", "bottleneck"},
                                 {"ADDRESSES", "addresses"},
                                 {"CORRUPT", "corrupt_extents"},
                                 {"REPAIRED", "repaired_extents"}});
  return {
      create_list_command("/v1/servers", columns),
      create_show_command("/v1/servers", details),
      {"add",
       "Add a server of the cluster file, or the new drives of a machine, to the pool",
       {kNameParameter, cluster_file, overcommit},
       add_server},
      {"update",
       "Apply a server's addresses and failure domain from the cluster file",
       {kNameParameter, cluster_file, overcommit},
       update_server},
      {"drain",
       "Move every group off a server",
       {kNameParameter,
        {"--wait", "Print the progress until the server is empty", kFlag},
        {"--allow-overcommit", "Drain although the reservations no longer fit", kFlag}},
       drain_server},
      {"undrain", "Cancel a drain", {kNameParameter, overcommit}, undrain_server},
      {"abandon",
       "Remove a down server whose data is gone for good",
       {kNameParameter,
        {"--accept-data-loss", "Continue although acknowledged writes may be lost", kFlag},
        overcommit},
       abandon_server},
      create_delete_command("remove", "Remove a drained server from the pool", "/v1/servers"),
  };
}

}  // namespace flowdisk
