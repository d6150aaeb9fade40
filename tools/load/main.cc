#include <sys/resource.h>

#include <CLI/CLI.hpp>

#include "config/failure.h"
#include "load/commands.h"
#include "load/interruption.h"

namespace flowdisk::load {
namespace {

constexpr int kErrorStatus = 2;

void raise_descriptor_limit() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
}

int run_program(int argument_count, char** arguments) {
  CLI::App app(
      "Drives disks over NBD or vhost-user-blk and checks the record against flowdisk's promises");
  app.require_subcommand(0, 1);
  Path scenario_path;
  std::vector<std::string> overrides;
  Options options;
  bool has_passed = false;
  const auto add_command = [&](const char* name, const char* description, auto* function) {
    CLI::App* command = app.add_subcommand(name, description);
    command->add_option("SCENARIO", scenario_path, "The scenario file")->required();
    command->add_option("--set", overrides, "KEY=VALUE, such as cluster.hosts=40; repeatable")
        ->allow_extra_args(false);
    return command->callback(
        [&, function] { has_passed = function(load_scenario(scenario_path, overrides), options); });
  };

  CLI::App* run = add_command("run", "Run a scenario on a temporary local cluster", run_locally);
  run->add_flag("--live", options.is_live, "Show the rates of the first 20 disks");

  add_command("provision", "Create and attach a scenario's disks", provision_cluster)
      ->add_option("--config", options.client_config, "The client configuration")
      ->envname("FLOWDISK_CONFIG")
      ->required();

  CLI::App* generate = add_command("generate", "Run the workload of one host", generate_load);
  generate->add_option("--host", options.host, "Such as host-0")->required();
  generate->add_option("--start", options.start_unix_time, "Unix time; the prefill runs before it")
      ->required();
  generate->add_option("--socket-directory", options.socket_directory, "The agent's sockets")
      ->capture_default_str();
  generate->add_option("--output", options.output, "The summary file to write")->required();

  CLI::App* judge = add_command("judge", "Merge summaries and print the verdict", judge_summaries);
  judge->add_option("SUMMARY", options.summaries, "The files that generate wrote")->required();
  judge->add_option("--faults", options.faults_file, "TOML file with the injected [[fault]] steps");
  judge->add_option("--events", options.events_file, "The output of flowdisk event list --json");

  for (CLI::App* command : {run, generate}) {
    command->add_option("--threads", options.thread_count, "The number of client threads")
        ->check(CLI::Range(1, 256));
  }
  for (CLI::App* command : {run, judge}) {
    command->add_option("--output", options.output, "The directory for the report and its data");
  }
  try {
    app.parse(argument_count, arguments);
  } catch (const CLI::Success& help) {
    return app.exit(help);
  }
  if (app.get_subcommands().empty()) {
    throw Failure("expected a subcommand: run, provision, generate or judge");
  }
  return has_passed ? 0 : 1;
}

}  // namespace
}  // namespace flowdisk::load

int main(int argument_count, char** arguments) {
  using namespace flowdisk::load;
  try {
    raise_descriptor_limit();
    flowdisk::install_interruption_handlers();
    return run_program(argument_count, arguments);
  } catch (const std::exception& error) {
    std::fprintf(stderr, "flowdisk-load: %s\n", error.what());
    return kErrorStatus;
  }
}
