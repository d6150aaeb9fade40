// Runs jobs in child processes, because a simulation owns the process's log.
#pragma once

#include <functional>
#include <string>
#include <vector>

namespace flowdisk::sim {

struct Job {
  std::string name;
  /// Prints to stdout, and returns true if the job passed.
  std::function<bool()> run;
};

/// Prints the jobs' output in their order. Returns the number that passed.
size_t run_jobs(const std::vector<Job>& jobs, unsigned process_count);

}  // namespace flowdisk::sim
