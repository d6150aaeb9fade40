#include "load/judgement.h"

#include <absl/time/time.h>

#include "check/summary_file.h"
#include "config/failure.h"

namespace flowdisk::load {
namespace {

/// Also counts the evictions of servers in `run.figures`.
check::UnmetEvents read_unmet_events(RunResult& run) {
  check::UnmetEvents unmet_events;
  double& eviction_count = run.figures["server_down_events"];
  for (const Json& event : *run.events) {
    const std::string text = event.at("time");
    absl::Time wall_time;
    if (!absl::ParseTime(absl::RFC3339_full, text, &wall_time, nullptr)) {
      throw Failure("event time '{}': expected RFC 3339", text);
    }
    const double time =
        absl::ToDoubleSeconds(wall_time - absl::UnixEpoch()) - run.summary.start_unix_time;
    if (event.at("type") == "reservation_unmet") {
      // An event's time is the end of its first missed window.
      unmet_events.emplace(event.at("disk"),
                           check::Period{time - to_seconds(check::kWindowLength),
                                         time + event.value("duration_seconds", 0.0)});
    } else if (event.at("type") == "server_down" && time >= 0) {
      ++eviction_count;
    }
  }
  return unmet_events;
}

/// Adds the share of the windows met on the hosts that no step starves, in all and by group, to
/// `verdict`. Returns the report's line.
std::string judge_quiet_hosts(const RunResult& run, check::Verdict& verdict) {
  struct Counts {
    uint64_t window_count = 0;
    uint64_t missed_count = 0;
  };
  std::map<std::string, Counts> counts_by_figure;
  for (const check::DiskSummary& disk : run.summary.disks) {
    const bool is_starved = std::ranges::any_of(run.steps, [&](const FaultStep& step) {
      return step.action == "starve" && std::ranges::count(step.nodes, disk.info.host) > 0;
    });
    if (is_starved || disk.reservation.window_count == 0) {
      continue;
    }
    for (const std::string& suffix : {std::string(), "." + disk.info.group}) {
      Counts& counts = counts_by_figure["quiet_windows_met_share" + suffix];
      counts.window_count += disk.reservation.window_count;
      counts.missed_count += disk.reservation.missed_count;
    }
  }
  std::string line;
  for (const auto& [name, counts] : counts_by_figure) {
    const uint64_t met_count = counts.window_count - counts.missed_count;
    verdict.figures[name] =
        static_cast<double>(met_count) / static_cast<double>(counts.window_count);
    line += fmt::format(
        "{} {} of {}",
        line.empty() ? "Windows met on quiet hosts:" : ", " + name.substr(name.find('.') + 1),
        met_count, counts.window_count);
  }
  return line.empty() ? line : line + "\n";
}

std::vector<std::string> list_failures(const Scenario& scenario, const check::Verdict& verdict) {
  std::vector<std::string> failures;
  std::vector<std::string> unbroken = scenario.broken_promises;
  for (const check::Finding& promise : verdict.promises) {
    if (promise.status == check::Status::kBroken && std::erase(unbroken, promise.name) == 0) {
      failures.push_back(promise.name + " is broken");
    }
  }
  for (const std::string& name : unbroken) {
    failures.push_back(name + " is in expect_broken but is not broken");
  }
  for (const Expectation& expectation : scenario.expectations) {
    if (const auto violation = find_violation(expectation, verdict.figures)) {
      failures.push_back(*violation);
    }
  }
  return failures;
}

}  // namespace

bool judge_run(const Scenario& scenario, RunResult run, const Path& output_directory) {
  check::apply_faults(run.summary, derive_faults(scenario.cluster, run.steps));
  check::Verdict verdict = check::judge_summary(
      run.summary, run.events ? std::optional(read_unmet_events(run)) : std::nullopt);
  std::string report = "\n" + check::format_report(run.summary, verdict);
  report += judge_quiet_hosts(run, verdict);
  std::string separator = "From the pool's status and events: ";
  for (const auto& [name, value] : run.figures) {
    report += fmt::format("{}{} {:.3g}", std::exchange(separator, ", "), name, value);
    verdict.figures[name] = value;
  }
  report += "\n";
  const std::vector<std::string> failures = list_failures(scenario, verdict);
  for (const std::string& failure : failures) {
    report += fmt::format("FAILED: {}\n", failure);
  }
  report += failures.empty() ? "PASSED\n" : "";
  fmt::print("{}", report);
  if (!output_directory.empty()) {
    create_directory_tree(output_directory);
    write_private_file(output_directory / "report.txt", report);
    write_private_file(output_directory / "result.json",
                       check::format_result_json(run.summary, verdict));
  }
  return failures.empty();
}

}  // namespace flowdisk::load
