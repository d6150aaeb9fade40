// The command "orphan".
#include "cli/commands.h"
#include "cli/output.h"

namespace flowdisk {
namespace {

using enum Parameter::Kind;

void send_orphan_action(const Arguments& arguments, const std::string& action, Document body) {
  body["force"] = arguments.contains("--force");
  const std::string path = "/v1/orphans/" + arguments.get_name("ID") + "/" + action;
  print_result(arguments, ApiClient(arguments).send_request("POST", path, body), "");
}

void recover_orphan(const Arguments& arguments) {
  send_orphan_action(arguments, "recover",
                     {{"name", arguments.get_name()},
                      {"size_bytes", arguments.get_size("--size", kSectorBytes, kMaxDiskBytes)}});
}

void delete_orphan(const Arguments& arguments) {
  send_orphan_action(arguments, "delete", Document::object());
}

}  // namespace

Command create_orphan_command() {
  const Parameter id{"ID", "From 'orphan list'", kRequired};
  const Parameter size{"--size", "The disk's original size, such as 100G", kRequired};
  const Parameter force{"--force", "Do not wait for hosts that are disconnected", kFlag};
  const Columns columns{{"ID", "id"},
                        {"STORED", "stored_bytes", format_bytes},
                        {"MIN SIZE", "min_size_bytes", format_bytes}};
  return {.name = "orphan",
          .description = "Manage the data that a metadata restore has left without a disk",
          .subcommands = {
              create_list_command("/v1/orphans", columns),
              {"recover",
               "Create a disk that has the orphan's data; that of a rolled-back disk becomes "
               "recovered-ID",
               {id, kNameParameter, size, force, kJsonFlag},
               recover_orphan},
              {"delete", "Free the orphan's space", {id, force, kJsonFlag}, delete_orphan},
          }};
}

}  // namespace flowdisk
