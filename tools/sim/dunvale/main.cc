#include <fmt/core.h>

#include <CLI/CLI.hpp>

#include "sim/dunvale/dunvale_run.h"

namespace flowdisk::sim {
namespace {

int run_program(int argument_count, char** arguments) {
  CLI::App app("Simulates the Dunvale profile through its faults, and checks P1 to P5.");
  app.option_defaults()->always_capture_default();
  DunvaleOptions options;
  app.add_option("--seed", options.seed)->check(CLI::NonNegativeNumber);
  app.add_option("--servers", options.server_count)->check(CLI::Range(3, 100));
  app.add_option("--server-iops", options.server_units_per_second)
      ->check(CLI::Range(100, 1'000'000));
  app.add_option("--hosts", options.host_count)->check(CLI::Range(10, 2000));
  app.add_option("--disks-per-host", options.disks_per_host)->check(CLI::Range(1, 100));
  app.add_option("--reservation", options.reservation)->check(CLI::Range(100, 100'000));
  CLI11_PARSE(app, argument_count, arguments);
  const std::vector<std::string> violations = run_dunvale(options);
  for (const std::string& violation : violations) {
    fmt::print("{}\n", violation);
  }
  fmt::print("{} violations\n", violations.size());
  return violations.empty() ? 0 : 1;
}

}  // namespace
}  // namespace flowdisk::sim

int main(int argument_count, char** arguments) {
  try {
    return flowdisk::sim::run_program(argument_count, arguments);
  } catch (const std::exception& error) {
    std::fprintf(stderr, "%s\n", error.what());
    return 1;
  }
}
