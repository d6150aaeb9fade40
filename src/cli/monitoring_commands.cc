// The commands that show the state of the pool.
#include <absl/strings/str_join.h>

#include "base/polling.h"
#include "cli/commands.h"
#include "cli/output.h"
#include "config/failure.h"

namespace flowdisk {
namespace {

void show_status(const Arguments& arguments) {
  const Document status = ApiClient(arguments).get_resource("/v1/status");
  print_result(arguments, status, format_status(status));
}

void wait_until_ready(const Arguments& arguments) {
  const Duration timeout = arguments.contains("--timeout")
                               ? from_seconds(arguments.get_number("--timeout", 0, 1e9))
                               : Duration::max();
  ApiClient client(load_client_config(get_client_config_path(arguments)), 0s);
  std::string last_problem;
  const auto is_ready = [&] {
    const auto body = client.try_request("GET", "/v1/status");
    if (!body && body.error().code == ErrorCode::kUnavailable) {
      last_problem = body.error().message;
      return false;
    }
    const Document status = Document::parse(get_or_throw(body));
    last_problem = absl::StrJoin(status.at("problems").get<std::vector<std::string>>(), "; ");
    return status.at("ready").get<bool>();
  };
  if (!poll_until(is_ready, timeout, 200ms)) {
    arguments.fail("--timeout", "the pool is not ready: " + last_problem);
  }
}

}  // namespace

Command create_status_command() {
  return {"status", "Summarize the pool", {kJsonFlag}, show_status};
}

Command create_wait_command() {
  return {"wait",
          "Wait until every node is connected and every group has two copies",
          {{"--timeout", "Seconds until failure; no limit by default"}},
          wait_until_ready};
}

Command create_flow_command() {
  return {.name = "flow",
          .description = "Show the rates of attached disks against their policies",
          .subcommands = {create_list_command("/v1/flows", kFlowColumns, kFlowFilters)}};
}

Command create_event_command() {
  const Columns columns{{"TIME", "time"},
                        {"TYPE", "type"},
                        {"DISK", "disk"},
                        {"NODE", "node"},
                        {"MESSAGE", "message"}};
  const std::vector<Parameter> filters{{"--disk", "Only this disk's events"},
                                       {"--type", "Only this type, such as reservation_unmet"}};
  return {.name = "event",
          .description = "Show unmet reservations and other events",
          .subcommands = {create_list_command("/v1/events", columns, filters)}};
}

Command create_revocation_command() {
  const Columns columns{
      {"ROLE", "role"}, {"NAME", "name"}, {"MINIMUM GENERATION", "minimum_generation"}};
  return {.name = "revocation",
          .description = "Show the nodes and clients whose earlier keys are revoked",
          .subcommands = {create_list_command("/v1/revocations", columns)}};
}

std::vector<Command> create_host_subcommands() {
  return {create_list_command("/v1/hosts", {{"NAME", "name"},
                                            {"CONNECTED", "connected"},
                                            {"HAS ROUTES", "has_routes"},
                                            {"DISKS", "disk_count"},
                                            {"IOPS", "iops"},
                                            {"CAPACITY", "capacity_device_iops"},
                                            {"PATH", "path"},
                                            {"FORWARDERS", "forwarders"}})};
}

std::vector<Command> create_coordinator_subcommands() {
  return {create_list_command("/v1/coordinators", {{"NAME", "name"},
                                                   {"CONNECTED", "connected"},
                                                   {"CONNECTIONS", "connection_count"},
                                                   {"UNITS/S", "device_iops"},
                                                   {"CAPACITY", "capacity_device_iops"}})};
}

}  // namespace flowdisk
