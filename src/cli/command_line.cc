#include <fmt/format.h>

#include <CLI/CLI.hpp>

#include "base/version.h"
#include "cli/command.h"
#include "config/failure.h"

namespace flowdisk {
namespace {

using Kind = Parameter::Kind;

void declare_command(CLI::App& app, const Command& command) {
  app.add_option("--config", "Configuration file; for a client, the default is $FLOWDISK_CONFIG")
      ->type_name("VALUE");
  for (const Parameter& parameter : command.parameters) {
    const bool is_positional = !parameter.name.starts_with("--");
    if (parameter.kind == Kind::kFlag) {
      app.add_flag(parameter.name, parameter.description)->disable_flag_override();
      continue;
    }
    CLI::Option* option = app.add_option(parameter.name, parameter.description);
    option->type_name(is_positional ? "" : "VALUE");
    option->required(parameter.kind == Kind::kRequired);
    if (parameter.kind == Kind::kList) {
      option->take_all()->allow_extra_args(is_positional)->required(is_positional);
    }
  }
  app.require_subcommand(0, 1);
  app.allow_extras(!command.subcommands.empty());
  for (const Command& subcommand : command.subcommands) {
    declare_command(*app.add_subcommand(subcommand.name, subcommand.description), subcommand);
  }
}

void run_parsed_command(const CLI::App& app, const Command& command, Arguments& arguments) {
  for (const CLI::Option* option : app.get_options()) {
    if (!option->empty()) {
      arguments.set_values(option->get_name(), option->results());
    }
  }
  std::vector<std::string> names;
  std::ranges::transform(command.subcommands, std::back_inserter(names), &Command::name);
  if (app.remaining_size() > 0) {
    throw Failure("'{}': expected a subcommand of '{}': {}", app.remaining().front(), command.name,
                  fmt::join(names, ", "));
  }
  for (const Command& subcommand : command.subcommands) {
    if (app.got_subcommand(subcommand.name)) {
      return run_parsed_command(*app.get_subcommand(subcommand.name), subcommand, arguments);
    }
  }
  if (!names.empty() && !(command.run && arguments.contains("--config"))) {
    throw Failure("'{}' requires {}a subcommand: {}", command.name,
                  command.run ? "--config with a node.toml, or " : "", fmt::join(names, ", "));
  }
  command.run(arguments);
}

}  // namespace

void run_command_line(const Command& root, int argc, char** argv) {
  CLI::App app(root.description, root.name);
  app.set_version_flag("--version", fmt::format("flowdisk {}", get_version()));
  declare_command(app, root);
  try {
    app.parse(argc, argv);
  } catch (const CLI::Success& request) {
    app.exit(request);
    return;
  }
  Arguments arguments;
  run_parsed_command(app, root, arguments);
}

}  // namespace flowdisk
