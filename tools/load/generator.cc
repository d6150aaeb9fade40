#include "load/generator.h"

#include <random>

#include "check/snapshots.h"
#include "config/failure.h"
#include "load/clock.h"
#include "load/interruption.h"

namespace flowdisk::load {

Generator::Generator(const Scenario& scenario, std::vector<DiskPlan> disks, unsigned thread_count)
    : scenario_(scenario), disks_(std::move(disks)) {
  // Disks with a policy get threads of their own, so that the client's work on the large requests
  // of a storm does not delay their timestamps.
  std::vector<std::vector<const DiskPlan*>> partitions(thread_count);
  const size_t policy_thread_count = (thread_count + 1) / 2;
  const size_t other_thread_count = std::max(1U, thread_count / 2);
  for (size_t index = 0; index < disks_.size(); ++index) {
    const check::DiskInfo& info = disks_[index].info;
    const bool has_policy = info.reservation + info.limit + info.bandwidth > 0;
    partitions[has_policy ? index % policy_thread_count
                          : thread_count - 1 - index % other_thread_count]
        .push_back(&disks_[index]);
  }
  std::random_device entropy;
  const uint64_t run_id = std::uniform_int_distribution<uint64_t>()(entropy);
  for (const auto& partition : partitions) {
    if (!partition.empty()) {
      workers_.push_back(std::make_unique<Worker>(partition, run_id));
    }
  }
}

void Generator::prefill_disks(Duration deadline) {
  wait_until_idle(deadline);
  visit_drivers([](DiskDriver& driver) {
    if (const std::string error = driver.get_connection_error(); !error.empty()) {
      throw Failure("export '{}': {}", driver.get_plan().address, error);
    }
  });
}

void Generator::start_workload(Duration start_time) {
  start_time_ = start_time;
  start_unix_time_ = read_unix_time() + to_seconds(start_time - read_monotonic_clock());
  visit_drivers([&](DiskDriver& driver) { driver.start_workload(start_time); });
}

void Generator::connect_snapshots(const std::vector<DiskPlan>& snapshots,
                                  std::optional<check::Period> creation) {
  std::map<std::string, std::string> addresses;
  for (const DiskPlan& snapshot : snapshots) {
    addresses[snapshot.info.name] = snapshot.address;
    if (const std::scoped_lock lock(creation_mutex_); creation) {
      creations_[snapshot.info.name] = *creation;
    }
  }
  visit_drivers([&](DiskDriver& driver) {
    if (const auto entry = addresses.find(driver.get_plan().info.name); entry != addresses.end()) {
      driver.set_address(entry->second);
    }
  });
}

void Generator::finish_workload() {
  sleep_until(start_time_ + from_seconds(scenario_.plan.duration));
  visit_drivers([](DiskDriver& driver) { driver.stop_workload(read_monotonic_clock()); });
  wait_until_idle();
}

check::Summary Generator::verify_and_summarize() {
  uint64_t incomplete_prefill_count = 0;
  visit_drivers([&](DiskDriver& driver) {
    incomplete_prefill_count += driver.is_prefill_incomplete() ? 1 : 0;
    driver.start_read_back();
  });
  wait_until_idle();
  std::vector<check::DiskRecord> records;
  records.reserve(disks_.size());
  check::Period lag;
  for (const auto& worker : workers_) {
    worker->take_records(records);
    lag = std::ranges::max(lag, worker->get_longest_lag(), {}, &check::Period::get_length);
  }
  const auto snapshot_results = check::check_snapshots(records, creations_);
  check::Summary summary = check::summarize_records(scenario_.plan, records, workers_.size());
  for (const auto& [index, result] : snapshot_results) {
    summary.disks[index].consistency = result;
  }
  summary.start_unix_time = start_unix_time_;
  summary.generator_lag = {lag.start - to_seconds(start_time_), lag.end - to_seconds(start_time_)};
  summary.incomplete_prefill_count = incomplete_prefill_count;
  for (const DiskGroup& group : scenario_.groups) {
    summary.expected_disk_count += group.disk_count;
  }
  return summary;
}

void Generator::visit_drivers(const std::function<void(DiskDriver&)>& visit) {
  for (const auto& worker : workers_) {
    worker->visit_drivers(visit);
  }
}

void Generator::wait_until_idle(Duration deadline) {
  uint64_t previous_units = 0;
  Duration progress_time = read_monotonic_clock();
  while (true) {
    bool is_idle = true;
    uint64_t units = 0;
    visit_drivers([&](DiskDriver& driver) {
      is_idle = is_idle && driver.is_idle();
      units += driver.get_completed_units();
    });
    const Duration now = read_monotonic_clock();
    if (std::exchange(previous_units, units) != units) {
      progress_time = now;
    }
    if (is_idle || now >= deadline ||
        to_seconds(now - progress_time) > scenario_.drain_timeout_seconds) {
      return;
    }
    sleep_until(std::min(deadline, now + 100ms));
  }
}

}  // namespace flowdisk::load
