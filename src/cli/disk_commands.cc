// The commands "disk" and "policy".
#include <absl/strings/str_replace.h>

#include "cli/commands.h"
#include "cli/latency_output.h"
#include "cli/output.h"
#include "cli/rate_options.h"
#include "config/failure.h"

namespace flowdisk {
namespace {

using enum Parameter::Kind;

const Parameter kSizeOption{"--size", "Size, such as 100G", kRequired};

void send_rates(const Arguments& arguments, const std::string& method, const std::string& path,
                Document body = Document::object()) {
  print_result(arguments, send_with_rates(arguments, method, path, std::move(body)), "");
}

Document send_disk_action(const Arguments& arguments, const std::string& action,
                          const Document& body) {
  return ApiClient(arguments).send_request(
      "POST", "/v1/disks/" + arguments.get_name() + "/" + action, body);
}

void create_disk(const Arguments& arguments) {
  Document body{{"name", arguments.get_name()}};
  if (arguments.contains("--from")) {
    body["from"] = arguments.get_snapshot_name("--from");
  }
  if (arguments.contains("--serial")) {
    body["serial"] = arguments.get_string("--serial");
  }
  if (arguments.contains("--size") || !arguments.contains("--from")) {
    body["size_bytes"] = arguments.get_size("--size", kSectorBytes, kMaxDiskBytes);
  }
  if (arguments.contains("--reserve-space")) {
    body["reserve_space"] = true;
  }
  send_rates(arguments, "POST", "/v1/disks", body);
}

void set_disk_space(bool is_reserved, const Arguments& arguments) {
  ApiClient(arguments).send_request("PUT", "/v1/disks/" + arguments.get_name() + "/space",
                                    {{"reserve_space", is_reserved}});
}

Command create_disk_show_command(const Columns& columns) {
  Command command = create_show_command("/v1/disks", columns);
  command.run = [columns](const Arguments& arguments) {
    ApiClient client(arguments);
    const std::string path = "/v1/disks/" + arguments.get_name();
    Document disk = client.get_resource(path);
    // The rest must be available while a group is not.
    const Result<std::string> space = client.try_request("GET", path + "/space");
    disk["used_bytes"] = space ? Document::parse(*space).at("used_bytes") : Document();
    print_result(arguments, disk, format_details(disk, columns));
  };
  return command;
}

void set_disk_policy(const Arguments& arguments) {
  send_rates(
      arguments, "PUT", "/v1/disks/" + arguments.get_name() + "/policy",
      arguments.contains("--leave-policy") ? Document{{"leave_policy", true}} : Document::object());
}

void attach_disk(const Arguments& arguments) {
  Document body{{"host", arguments.get_name("--host")},
                {"force", arguments.contains("--force")},
                {"migrate", arguments.contains("--migrate")}};
  const bool is_vhost_user =
      arguments.contains("--protocol") &&
      arguments.get_choice("--protocol", {"nbd", "vhost-user"}) == "vhost-user";
  if (is_vhost_user) {
    body["protocol"] = "vhost-user";
  }
  const Document disk_export = send_disk_action(arguments, "attach", body);
  print_warning(disk_export);
  print_result(
      arguments, disk_export,
      format_value(disk_export.at(is_vhost_user ? "vhost_user_socket" : "nbd_uri")) + "\n");
}

void detach_disk(const Arguments& arguments) {
  Document body = Document::object();
  if (arguments.contains("--host")) {
    body["host"] = arguments.get_name("--host");
  }
  if (arguments.contains("--force")) {
    body["force"] = true;
  }
  if (arguments.contains("--if-attached")) {
    body["if_attached"] = true;
  }
  send_disk_action(arguments, "detach", body);
}

/// Starts with a line break if the disk is attached, so that the table follows its heading.
std::string format_exports(const Document& exports) {
  if (exports.empty()) {
    return "-";
  }
  const std::string table = format_table(exports, {{"HOST", "host"},
                                                   {"CLIENTS", "client_count"},
                                                   {"VHOST-USER SOCKET", "vhost_user_socket"},
                                                   {"NBD URI", "nbd_uri"}});
  return absl::StrReplaceAll("\n" + table.substr(0, table.size() - 1), {{"\n", "\n  "}});
}

void resize_disk(const Arguments& arguments) {
  send_disk_action(arguments, "resize",
                   {{"size_bytes", arguments.get_size("--size", kSectorBytes, kMaxDiskBytes)}});
}

void delete_disk(const Arguments& arguments) {
  const std::string body = arguments.contains("--purge") ? Document{{"purge", true}}.dump() : "";
  get_or_throw(
      ApiClient(arguments).try_request("DELETE", "/v1/disks/" + arguments.get_name(), body));
}

void recover_disk(const Arguments& arguments) {
  Document body{{"allow_overcommit", arguments.contains("--allow-overcommit")}};
  if (arguments.contains("--release-space")) {
    body["release_space"] = true;
  }
  if (arguments.contains("--as")) {
    body["name"] = arguments.get_name("--as");
  }
  print_warning(ApiClient(arguments).send_request(
      "POST", "/v1/deleted-disks/" + arguments.get_name() + "/recover", body));
}

Command create_deleted_list_command() {
  Command command = create_list_command("/v1/deleted-disks", {{"NAME", "name"},
                                                              {"ID", "id"},
                                                              {"SIZE", "size_bytes", format_bytes},
                                                              {"DELETED", "deletion_time"},
                                                              {"PURGED BY", "purge_time"}});
  command.name = "list-deleted";
  command.description = "List the deleted disks that can be recovered";
  return command;
}

void create_policy(const Arguments& arguments) {
  Document body{{"name", arguments.get_name()}};
  if (arguments.contains("--type")) {
    body["type"] = arguments.get_choice("--type", {"dedicated", "aggregated"});
  }
  send_rates(arguments, "POST", "/v1/policies", body);
}

void change_policy(const Arguments& arguments) {
  send_rates(arguments, "PUT", "/v1/policies/" + arguments.get_name());
}

Columns append_rate_columns(Columns columns) {
  columns.insert(columns.end(), {{"RESERVATION", "reservation", format_optional_rate},
                                 {"LIMIT", "limit", format_optional_rate},
                                 {"BANDWIDTH", "bandwidth", format_optional_bandwidth},
                                 {"WEIGHT", "weight"},
                                 {"STATE", "policy_state"}});
  return columns;
}

}  // namespace

Command create_disk_command() {
  const Columns columns = append_rate_columns({{"NAME", "name"},
                                               {"SIZE", "size_bytes", format_bytes},
                                               {"HOST", "host"},
                                               {"POLICY", "policy"}});
  Columns details = columns;
  details.insert(details.end(), {{"USED", "used_bytes", format_bytes},
                                 {"SERIAL", "serial"},
                                 {"RESERVED SPACE", "reserve_space"},
                                 {"ORIGIN", "origin"},
                                 {"SNAPSHOTS", "snapshot_count"},
                                 {"STANDBY HOST", "standby_host"},
                                 {"FENCED HOSTS", "fenced_hosts"},
                                 {"NBD URI", "nbd_uri"},
                                 {"EXPORTS", "exports", format_exports}});
  return {
      .name = "disk",
      .description = "Manage disks",
      .subcommands = {
          {"create", "Create a thin disk, or a clone of a snapshot",
           append_rate_options(
               {kNameParameter,
                {"--size", "Size, such as 100G; a clone has at least its snapshot's"},
                {"--from", "The snapshot to clone, as DISK@NAME"},
                kSerialOption,
                {"--reserve-space", "Keep room for the whole disk, so that no write gets ENOSPC",
                 kFlag},
                kPolicyOption}),
           create_disk},
          {"set-policy", "Change the rates; omitted ones keep their values",
           append_rate_options({kNameParameter,
                                kPolicyOption,
                                {"--leave-policy",
                                 "Give the disk the rates of its named policy as its own", kFlag}}),
           set_disk_policy},
          {"attach",
           "Export a disk on a host and print its address",
           {kNameParameter,
            {"--host", "The host's name", kRequired},
            {"--protocol", "nbd (default) prints the NBD URI, vhost-user the socket's path"},
            {"--force", "Fence the host that has the disk now", kFlag},
            {"--migrate", "Keep the current export too, for a live migration", kFlag},
            kJsonFlag},
           attach_disk},
          {"detach",
           "End a disk's exports",
           {kNameParameter,
            {"--host", "End this host's export only, after a live migration"},
            {"--if-attached", "Succeed also if only other hosts than --host have the disk", kFlag},
            {"--force", "Proceed although a client is connected; its I/O then waits", kFlag}},
           detach_disk},
          {"resize", "Grow a disk", {kNameParameter, kSizeOption}, resize_disk},
          {"reserve-space",
           "Keep room for the whole disk, so that no write gets ENOSPC",
           {kNameParameter},
           std::bind_front(set_disk_space, true)},
          {"release-space",
           "Make a disk with reserved space thin",
           {kNameParameter},
           std::bind_front(set_disk_space, false)},
          {"delete",
           "Delete a detached disk; it can be recovered for a day by default",
           {kNameParameter, {"--purge", "Free its space at once, for good", kFlag}},
           delete_disk},
          {"recover",
           "Bring a deleted disk back, by its name or id",
           {kNameParameter,
            {"--as", "A new name"},
            {"--release-space", "Bring it back without its reserved space", kFlag},
            kOvercommitFlag},
           recover_disk},
          create_delete_command("purge", "Free the space of a deleted disk, by its name or id",
                                "/v1/deleted-disks"),
          create_deleted_list_command(),
          create_import_command(),
          create_disk_show_command(details),
          create_list_command("/v1/disks", columns),
          create_diagnose_command(),
      }};
}

Command create_policy_command() {
  const Columns columns =
      append_rate_columns({{"NAME", "name"}, {"TYPE", "type"}, {"DISKS", "disk_count"}});
  const Parameter type{
      "--type",
      "dedicated (default): the rates apply to each disk; aggregated: the disks share them"};
  return {
      .name = "policy",
      .description = "Manage named policies",
      .subcommands = {
          {"create", "Create a policy", append_rate_options({kNameParameter, type}), create_policy},
          {"set", "Change the rates; omitted ones keep their values",
           append_rate_options({kNameParameter}), change_policy},
          create_delete_command("delete", "Delete a policy that no disk uses", "/v1/policies"),
          create_show_command("/v1/policies", columns),
          create_list_command("/v1/policies", columns),
      }};
}

}  // namespace flowdisk
