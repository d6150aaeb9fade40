#include <fmt/core.h>
#include <fnmatch.h>

#include <CLI/CLI.hpp>
#include <thread>

#include "check/stalls.h"
#include "sim/qos/catalog.h"
#include "sim/qos/process_pool.h"
#include "sim/qos/report.h"

namespace flowdisk::sim {
namespace {

/// The bisection ends when its bounds differ by this fraction.
constexpr double kBisectionTolerance = 0.03;

struct Options {
  std::vector<std::string> patterns;
  std::vector<std::string> overrides;
  uint64_t seed = 1;
  uint64_t seed_count = 1;
  unsigned job_count = std::thread::hardware_concurrency();
  uint64_t bisection_bound = 0;
  bool lists_names = false;
  bool shows_parameters = false;
  bool shows_groups = false;
  bool shows_timeline = false;
};

bool has_passed(const CaseResult& result) {
  return result.missed_count == 0 && result.violations.empty() &&
         result.longest_stall_seconds <= check::kMaxStallSeconds;
}

CaseResult run_and_print(const Options& options, const std::string& name, const QosCase& qos_case,
                         uint64_t seed) {
  CaseResult result = run_case(qos_case, seed);
  fmt::print("{}{}{}", format_result(name, seed, result),
             options.shows_groups || options.shows_timeline ? format_groups(result) : "",
             options.shows_timeline ? format_timeline(result) : "");
  return result;
}

/// Finds the highest limit on every greedy disk with which the case passes.
bool bisect_limit(const Options& options, const std::string& name, QosCase qos_case,
                  uint64_t seed) {
  uint64_t passed_limit = 0;
  double greedy_units = 0;
  for (uint64_t bound = options.bisection_bound;
       static_cast<double>(bound - passed_limit) >
       std::max(1.0, kBisectionTolerance * static_cast<double>(bound));) {
    const uint64_t limit = (passed_limit + bound) / 2;
    for (auto& [group_name, group] : qos_case.groups) {
      group.limit = group.is_reserved() ? group.limit : limit;
    }
    const CaseResult result =
        run_and_print(options, fmt::format("{} limit {}", name, limit), qos_case, seed);
    (has_passed(result) ? passed_limit : bound) = limit;
    greedy_units = has_passed(result) ? result.greedy_units : greedy_units;
  }
  fmt::print("{}: the best limit is {}, with {:.0f} greedy device units/s\n", name, passed_limit,
             greedy_units);
  return passed_limit > 0;
}

std::map<std::string, QosCase> select_cases(const Options& options) {
  const std::map<std::string, QosCase> all_cases = list_cases();
  std::map<std::string, QosCase> cases;
  for (const std::string& pattern : options.patterns) {
    const auto matches = [&](const auto& entry) {
      return fnmatch(pattern.c_str(), entry.first.c_str(), 0) == 0;
    };
    if (std::ranges::none_of(all_cases, matches)) {
      throw std::invalid_argument(fmt::format("no case matches '{}'; see --list '*'", pattern));
    }
    std::ranges::copy_if(all_cases, std::inserter(cases, cases.end()), matches);
  }
  for (auto& [name, qos_case] : cases) {
    for (const std::string& assignment : options.overrides) {
      apply_override(qos_case, assignment);
    }
  }
  return cases;
}

int run_cases(const Options& options) {
  const std::map<std::string, QosCase> cases = select_cases(options);
  if (options.lists_names || options.shows_parameters) {
    for (const auto& [name, qos_case] : cases) {
      fmt::print("{}\n{}", name, options.shows_parameters ? describe_case(qos_case) : "");
    }
    return 0;
  }
  std::vector<Job> jobs;
  for (const auto& [name, qos_case] : cases) {
    for (uint64_t seed = options.seed; seed < options.seed + options.seed_count; ++seed) {
      jobs.push_back({fmt::format("{} with seed {}", name, seed), [&, seed] {
                        return options.bisection_bound > 0
                                   ? bisect_limit(options, name, qos_case, seed)
                                   : has_passed(run_and_print(options, name, qos_case, seed));
                      }});
    }
  }
  fmt::print("{}", format_heading());
  const size_t passed_count = run_jobs(jobs, options.job_count);
  fmt::print("{} of {} runs had no missed window, no stall over 10 s and no violation\n",
             passed_count, jobs.size());
  return passed_count == jobs.size() ? 0 : 1;
}

int run_program(int argument_count, char** arguments) {
  CLI::App app("Simulates storms at each kind of bottleneck, and measures rate control.");
  Options options;
  app.add_option("cases", options.patterns, "Glob patterns, such as '*/d16/r89/*'")->required();
  app.add_option("--set", options.overrides, "PATH=VALUE for a parameter; PATH may contain *")
      ->allow_extra_args(false);
  app.add_option("--seed", options.seed, "The first seed")->check(CLI::NonNegativeNumber);
  app.add_option("--count", options.seed_count, "The number of consecutive seeds")
      ->check(CLI::Range(1, 1000));
  app.add_option("--jobs", options.job_count, "The number of processes")->check(CLI::Range(1, 256));
  app.add_option("--bisect-limit", options.bisection_bound,
                 "Find the highest limit on the greedy disks, below this one, that misses nothing")
      ->check(CLI::PositiveNumber);
  app.add_flag("--list", options.lists_names, "Print the names of the cases, and run nothing");
  app.add_flag("--show", options.shows_parameters, "Print their parameters, and run nothing");
  app.add_flag("--groups", options.shows_groups,
               "Also print each group of disks, and wrong reports");
  app.add_flag("--timeline", options.shows_timeline, "Also print rates and latencies per 100 ms");
  CLI11_PARSE(app, argument_count, arguments);
  return run_cases(options);
}

}  // namespace
}  // namespace flowdisk::sim

int main(int argument_count, char** arguments) {
  try {
    return flowdisk::sim::run_program(argument_count, arguments);
  } catch (const std::exception& error) {
    std::fprintf(stderr, "%s\n", error.what());
    return 2;
  }
}
