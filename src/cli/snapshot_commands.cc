// The command "snapshot", apart from its export.
#include "cli/commands.h"
#include "cli/rate_options.h"

namespace flowdisk {
namespace {

using enum Parameter::Kind;

const Parameter kHostOption{"--host", "The host's name", kRequired};

std::string get_snapshot_path(const Arguments& arguments) {
  return "/v1/snapshots/" + arguments.get_snapshot_name();
}

void create_snapshots(const Arguments& arguments) {
  print_warning(ApiClient(arguments).send_request(
      "POST", "/v1/snapshots", {{"snapshots", arguments.get_strings(kSnapshotParameter.name)}}));
}

void list_snapshots(const Arguments& arguments) {
  Query query;
  if (arguments.contains("DISK")) {
    query["disk"] = arguments.get_name("DISK");
  }
  const Document items = ApiClient(arguments).list_items("/v1/snapshots", query);
  print_result(arguments, items,
               format_table(items, {{"SNAPSHOT", "snapshot"},
                                    {"TAKEN", "time"},
                                    {"SIZE", "size_bytes", format_bytes},
                                    {"ATTACHED TO", "hosts"}}));
}

void show_snapshot_space(const Arguments& arguments) {
  const Document response =
      ApiClient(arguments).get_resource(get_snapshot_path(arguments) + "/space");
  print_result(arguments, response, format_bytes(response.at("exclusive_bytes")) + "\n");
}

void delete_snapshot(const Arguments& arguments) {
  ApiClient(arguments).send_request("DELETE", get_snapshot_path(arguments));
}

void roll_back_disk(const Arguments& arguments) {
  ApiClient(arguments).send_request("POST", get_snapshot_path(arguments) + "/rollback");
}

void attach_snapshot(const Arguments& arguments) {
  Document body{{"host", arguments.get_name("--host")}};
  if (arguments.contains("--since")) {
    body["since"] = arguments.get_name("--since");
  }
  const Document response =
      send_with_rates(arguments, "POST", get_snapshot_path(arguments) + "/attach", body);
  print_result(arguments, response, format_value(response.at("nbd_uri")) + "\n");
}

void detach_snapshot(const Arguments& arguments) {
  ApiClient(arguments).send_request(
      "POST", get_snapshot_path(arguments) + "/detach",
      {{"host", arguments.get_name("--host")}, {"force", arguments.contains("--force")}});
}

}  // namespace

Command create_snapshot_command() {
  const Parameter since{"--since",
                        "An older snapshot's NAME, for the NBD context qemu:dirty-bitmap:NAME"};
  return {.name = "snapshot",
          .description = "Manage snapshots and backups",
          .subcommands = {
              {"create",
               "Take snapshots; the disks of one host share an instant",
               {{kSnapshotParameter.name, "One for each disk", kList}},
               create_snapshots},
              {"list",
               "List the snapshots, the oldest of each disk first",
               {{"DISK", "Only this disk's"}, kJsonFlag},
               list_snapshots},
              {"space",
               "Count the data that only this snapshot and its clones hold",
               {kSnapshotParameter, kJsonFlag},
               show_snapshot_space},
              {"delete",
               "Delete a snapshot; its clones keep their data",
               {kSnapshotParameter},
               delete_snapshot},
              {"rollback",
               "Replace a detached disk's contents and size with the snapshot's",
               {kSnapshotParameter},
               roll_back_disk},
              {"attach",
               "Export a snapshot on a host as a flow of its own, and print its read-only NBD URI",
               append_rate_options({kSnapshotParameter, kHostOption, since, kPolicyOption}),
               attach_snapshot},
              {"detach",
               "End a snapshot's export on a host",
               {kSnapshotParameter,
                kHostOption,
                {"--force", "Proceed although a client is connected", kFlag}},
               detach_snapshot},
              create_export_command(),
          }};
}

}  // namespace flowdisk
