#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <thread>

#include "base/safety_rule.h"
#include "sim/seeds/seed_run.h"
#include "sim/seeds/sweep.h"
#include "sim/seeds/vhost_seed_run.h"

namespace flowdisk::sim {
namespace {

int run_one_seed(SeedFunction run, uint64_t seed) {
  const SeedResult result = run(seed);
  for (const std::string& violation : result.violations) {
    fmt::print("{}\n", violation);
  }
  fmt::print("seed {} {}, trace hash {:016x}\n", seed,
             result.violations.empty() ? "passed" : "failed", result.trace_hash);
  return result.violations.empty() ? 0 : 1;
}

int run_program(int argument_count, char** arguments) {
  CLI::App app("Runs a whole cluster under random faults. SPDLOG_LEVEL=info prints its log.");
  uint64_t seed = 1;
  uint64_t seed_count = 1;
  unsigned job_count = std::thread::hardware_concurrency();
  std::vector<unsigned> removed_rules;
  bool uses_vhost_user = false;
  app.add_option("--seed", seed, "The first seed")->check(CLI::NonNegativeNumber);
  app.add_option("--count", seed_count, "The number of consecutive seeds")
      ->check(CLI::PositiveNumber);
  app.add_option("--jobs", job_count, "The number of processes")
      ->check(CLI::Range(1U, kMaxJobCount));
  app.add_option("--remove-rule", removed_rules, "The value of a SafetyRule to run without")
      ->check(CLI::Range(0U, kSafetyRuleCount - 1));
  app.add_flag("--vhost-user", uses_vhost_user,
               "Run a guest that migrates with incomplete requests");
  CLI11_PARSE(app, argument_count, arguments);
  for (const unsigned rule : removed_rules) {
    removed_safety_rules |= uint64_t{1} << rule;
  }
  const SeedFunction run = uses_vhost_user ? &run_vhost_seed : &run_seed;
  if (seed_count == 1) {
    return run_one_seed(run, seed);
  }
  return run_sweep(run, seed, seed_count, job_count) == 0 ? 0 : 1;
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
