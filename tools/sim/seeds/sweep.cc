#include "sim/seeds/sweep.h"

#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <cstdio>
#include <map>

#include "base/error.h"

namespace flowdisk::sim {
namespace {

constexpr unsigned kSeedTimeoutSeconds = 600;

struct WorkerState {
  uint64_t current_seed = 0;
  uint64_t passed_count = 0;
  Duration max_recovery_time{};
  Counters counters;
};

/// Shared between the processes of a sweep.
struct SweepState {
  std::atomic<uint64_t> next_index;
  std::array<WorkerState, kMaxJobCount> workers;
};

void add_counters(Counters& total, const Counters& part) {
  std::ranges::transform(total.values, part.values, total.values.begin(), std::plus());
}

void run_worker_seed(WorkerState& worker, SeedFunction run, uint64_t seed) {
  worker.current_seed = seed;
  alarm(kSeedTimeoutSeconds);
  const SeedResult result = run(seed);
  add_counters(worker.counters, result.counters);
  worker.max_recovery_time = std::max(worker.max_recovery_time, result.recovery_time);
  if (result.violations.empty()) {
    ++worker.passed_count;
  } else {
    fmt::print("seed {}: {}\n", seed, result.violations.front());
    std::fflush(stdout);
  }
}

/// Returns the number of seeds that passed.
uint64_t print_totals(const SweepState& state) {
  WorkerState total;
  for (const WorkerState& worker : state.workers) {
    total.passed_count += worker.passed_count;
    total.max_recovery_time = std::max(total.max_recovery_time, worker.max_recovery_time);
    add_counters(total.counters, worker.counters);
  }
  for (size_t index = 0; index < kCounterNames.size(); ++index) {
    fmt::print("{:12} {}\n", total.counters.values[index], kCounterNames[index]);
  }
  fmt::print("{:12.2f} seconds from healing to the last reply, at most\n",
             to_seconds(total.max_recovery_time));
  return total.passed_count;
}

}  // namespace

uint64_t run_sweep(SeedFunction run, uint64_t first_seed, uint64_t seed_count, unsigned job_count) {
  void* memory =
      mmap(nullptr, sizeof(SweepState), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  FLOWDISK_CHECK(memory != MAP_FAILED);
  SweepState& state = *new (memory) SweepState();
  std::map<pid_t, WorkerState*> running_workers;
  const auto start_worker = [&](WorkerState& worker) {
    std::fflush(stdout);
    const pid_t pid = fork();
    FLOWDISK_CHECK(pid >= 0);
    if (pid == 0) {
      for (uint64_t index = state.next_index++; index < seed_count; index = state.next_index++) {
        run_worker_seed(worker, run, first_seed + index);
      }
      _exit(0);
    }
    running_workers[pid] = &worker;
  };
  for (unsigned index = 0; index < job_count; ++index) {
    start_worker(state.workers.at(index));
  }
  while (!running_workers.empty()) {
    int status = 0;
    const auto entry = running_workers.extract(wait(&status));
    if (entry && status != 0) {
      fmt::print("seed {}: the process ended with wait status {}\n", entry.mapped()->current_seed,
                 status);
      start_worker(*entry.mapped());
    }
  }
  const uint64_t passed_count = print_totals(state);
  fmt::print("{} of {} seeds passed\n", passed_count, seed_count);
  munmap(memory, sizeof(SweepState));
  return seed_count - passed_count;
}

}  // namespace flowdisk::sim
