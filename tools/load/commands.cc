#include "load/commands.h"

#include <absl/strings/str_replace.h>

#include <cmath>

#include "check/summary_file.h"
#include "config/failure.h"
#include "config/table_reader.h"
#include "load/backups.h"
#include "load/clock.h"
#include "load/core_pinning.h"
#include "load/interruption.h"
#include "load/judgement.h"
#include "load/live_display.h"
#include "load/status_monitor.h"
#include "load/timeline.h"

namespace flowdisk::load {
namespace {

constexpr double kUnitsPerThread = 7500;
/// Decides the number of threads if the servers have no device model.
constexpr double kUnitsWithoutModel = 60'000;
/// Lets the pool finish the background work that the prefill caused.
constexpr Duration kSettleTime = 1s;
/// Lets the hosts deliver their last events to a manager.
constexpr Duration kEventDeliveryTime = 5s;
constexpr Duration kSocketPollInterval = 50ms;
constexpr double kMaxStartDifferenceSeconds = 0.1;

bool has_missed_window(const check::Summary& summary) {
  return std::ranges::any_of(summary.disks, [](const check::DiskSummary& disk) {
    return !disk.reservation.missed_periods.empty();
  });
}

/// A load generator has no credentials for the API, so it looks for the socket itself. Returns an
/// empty string for a snapshot that is not attached yet.
std::string find_export_address(const Path& socket_directory, const DiskPlan& disk) {
  const std::string& disk_name = disk.info.name;
  const bool is_nbd = disk.group->protocol == kNbdProtocol;
  const std::string extension = is_nbd ? ".sock" : ".vblk";
  std::vector<Path> sockets;
  for (const auto& entry : std::filesystem::directory_iterator(socket_directory)) {
    if (entry.is_socket() && entry.path().extension() == extension &&
        entry.path().stem().stem() == disk_name) {
      sockets.push_back(entry.path());
    }
  }
  if (sockets.empty() && disk.is_snapshot()) {
    return "";
  }
  if (sockets.size() != 1) {
    throw Failure("--socket-directory '{}' has {} {} sockets of disk '{}', expected 1",
                  socket_directory.string(), sockets.size(), extension, disk_name);
  }
  if (!is_nbd) {
    return sockets.front();
  }
  return fmt::format("nbd+unix:///{}?socket={}", disk_name, sockets.front().string());
}

/// Connects each snapshot once `flowdisk-load snapshot` has attached it, until the workload ends.
void await_snapshots(const Scenario& scenario, const Path& socket_directory, Generator& generator) {
  const Duration end_time = generator.get_start_time() + from_seconds(scenario.plan.duration);
  for (auto& [seconds, snapshots] : schedule_snapshots(generator.get_disks())) {
    sleep_until(generator.get_start_time() + from_seconds(seconds));
    for (DiskPlan& snapshot : snapshots) {
      while ((snapshot.address = find_export_address(socket_directory, snapshot)).empty()) {
        if (read_monotonic_clock() > end_time) {
          throw Failure(
              "snapshot '{}' was not attached: expected 'flowdisk-load snapshot' with the same "
              "--start",
              snapshot.info.name);
        }
        sleep_until(read_monotonic_clock() + kSocketPollInterval);
      }
      generator.connect_snapshots({snapshot}, std::nullopt);
    }
  }
}

/// Returns the time of `options.start_unix_time` on the monotonic clock.
Duration convert_start_time(const Options& options) {
  const double delay_seconds = options.start_unix_time - read_unix_time();
  if (!(delay_seconds > 0 && delay_seconds < 86'400)) {
    throw Failure("--start {:.3f}: expected a Unix time in the next 24 hours",
                  options.start_unix_time);
  }
  return read_monotonic_clock() + from_seconds(delay_seconds);
}

check::Summary merge_summary_files(const std::vector<std::string>& paths) {
  check::Summary total = get_or_throw(check::read_summary(paths.front()));
  for (const std::string& path : std::span(paths).subspan(1)) {
    check::Summary part = get_or_throw(check::read_summary(path));
    if (std::abs(part.start_unix_time - total.start_unix_time) > kMaxStartDifferenceSeconds ||
        part.plan.duration != total.plan.duration || part.plan.capacity != total.plan.capacity) {
      throw Failure("summary '{}': its start, duration or capacity differs from that of '{}'", path,
                    paths.front());
    }
    check::merge_summary(total, std::move(part));
  }
  return total;
}

}  // namespace

bool run_locally(const Scenario& scenario, const Options& options) {
  if (!options.output.empty()) {
    create_directory_tree(options.output);
  }
  std::vector<DiskPlan> disks = plan_disks(scenario);
  fmt::print(stderr, "Starting {} servers and {} hosts with {} disks\n",
             scenario.cluster.server_count, scenario.cluster.host_count, disks.size());
  const TestCluster cluster(options.output);
  cluster.start_cluster(scenario.cluster);
  pin_nodes(cluster, scenario.cluster.pinning);
  cluster.get_administrator().provision_disks(disks);

  const double capacity = scenario.plan.capacity > 0 ? scenario.plan.capacity : kUnitsWithoutModel;
  const auto default_thread_count =
      static_cast<unsigned>(std::clamp(capacity / kUnitsPerThread, 2.0, 16.0));
  Generator generator(scenario, std::move(disks),
                      options.thread_count > 0 ? options.thread_count : default_thread_count);
  generator.prefill_disks();
  generator.start_workload(read_monotonic_clock() + kSettleTime);
  fmt::print(stderr, "Running the workload for {} s\n", scenario.plan.duration);
  StatusMonitor monitor(cluster.get_administrator(), generator.get_start_time());
  std::future<TimelineResult> timeline =
      std::async(std::launch::async, [&] { return run_timeline(scenario, cluster, generator); });
  std::future<void> backups = std::async(std::launch::async, [&] {
    take_snapshots(cluster.get_administrator(), generator.get_disks(), generator.get_start_time(),
                   &generator);
  });
  if (options.is_live) {
    display_rates(scenario, generator);
  }
  generator.finish_workload();
  auto [steps, figures] = timeline.get();
  backups.get();

  fmt::print(stderr, "Reading back every modified sector\n");
  RunResult run{generator.verify_and_summarize(), std::move(steps), {}, std::move(figures)};
  cluster.restore_control_plane();
  const Json samples = monitor.stop_sampling();
  run.figures.merge(summarize_samples(samples));
  sleep_until(read_monotonic_clock() + (has_missed_window(run.summary) ? kEventDeliveryTime : 0s));
  run.events = cluster.get_administrator().list_events();
  if (!options.output.empty()) {
    get_or_throw(check::write_summary(options.output / "summary.json.gz", run.summary));
    write_private_file(options.output / "status.json", samples.dump());
    write_private_file(options.output / "events.json", run.events->dump());
  }
  return judge_run(scenario, std::move(run), options.output);
}

bool provision_cluster(const Scenario& scenario, const Options& options) {
  std::vector<DiskPlan> disks = plan_disks(scenario);
  const Duration start_time = read_monotonic_clock();
  Administrator(options.client_config).provision_disks(disks);
  fmt::print("Created and attached {} disks in {:.1f} s. The first has the address {}\n",
             disks.size() - std::ranges::count_if(disks, &DiskPlan::is_snapshot),
             to_seconds(read_monotonic_clock() - start_time), disks.front().address);
  return true;
}

bool snapshot_disks(const Scenario& scenario, const Options& options) {
  const Duration start_time = convert_start_time(options);
  const Administrator administrator(options.client_config);
  const std::vector<DiskPlan> disks = plan_disks(scenario);
  administrator.remove_snapshots(disks);
  take_snapshots(administrator, disks, start_time, nullptr);
  return true;
}

bool generate_load(const Scenario& scenario, const Options& options) {
  const Duration start_time = convert_start_time(options);
  const Path socket_directory =
      absl::StrReplaceAll(options.socket_directory, {{"{host}", options.host}});
  std::vector<DiskPlan> disks;
  for (DiskPlan& disk : plan_disks(scenario)) {
    if (disk.info.host == options.host) {
      disk.address = disk.is_snapshot() ? "" : find_export_address(socket_directory, disk);
      disks.push_back(std::move(disk));
    }
  }
  if (disks.empty()) {
    throw Failure("--host '{}': the scenario has no disk on this host", options.host);
  }
  write_private_file(options.output, "");
  Generator generator(scenario, std::move(disks), std::max(1U, options.thread_count));
  generator.start_workload(start_time);
  generator.prefill_disks(start_time);
  await_snapshots(scenario, socket_directory, generator);
  generator.finish_workload();
  // Other machines' clocks may be slightly behind, and the read-back would disturb their windows.
  sleep_until(read_monotonic_clock() + kSettleTime);
  get_or_throw(check::write_summary(options.output, generator.verify_and_summarize()));
  return true;
}

bool judge_summaries(const Scenario& scenario, const Options& options) {
  RunResult run{merge_summary_files(options.summaries)};
  if (run.summary.plan.capacity != scenario.plan.capacity) {
    throw Failure("the summaries have the capacity {} and the scenario {}: expected the same --set",
                  run.summary.plan.capacity, scenario.plan.capacity);
  }
  if (!options.faults_file.empty()) {
    const toml::table table = parse_toml(read_file(options.faults_file), options.faults_file);
    TableReader root(table);
    run.steps = read_fault_steps(root, scenario.cluster, run.summary.start_unix_time);
    root.reject_unknown_keys();
  }
  if (!options.events_file.empty()) {
    run.events = Json::parse(read_file(options.events_file), nullptr, false);
    const auto is_event = [](const Json& item) {
      return item.contains("time") && item.contains("type");
    };
    if (!run.events->is_array() || !std::ranges::all_of(*run.events, is_event)) {
      throw Failure("--events '{}': expected the UTF-8 output of 'flowdisk event list --json'",
                    options.events_file.string());
    }
  }
  return judge_run(scenario, std::move(run), options.output);
}

}  // namespace flowdisk::load
