#include "sim/qos/process_pool.h"

#include <fmt/core.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <deque>
#include <optional>

#include "base/error.h"

namespace flowdisk::sim {
namespace {

struct Child {
  const Job* job;
  pid_t pid;
  int output_descriptor;
  std::optional<int> wait_status;
};

Child start_child(const Job& job) {
  const int output = memfd_create("output", 0);
  std::fflush(stdout);
  const pid_t pid = fork();
  FLOWDISK_CHECK(output >= 0 && pid >= 0);
  if (pid == 0) {
    dup2(output, STDOUT_FILENO);
    bool has_passed = false;
    try {
      has_passed = job.run();
    } catch (const std::exception& error) {
      fmt::print("{}: {}\n", job.name, error.what());
    }
    std::fflush(stdout);
    _exit(has_passed ? 0 : 1);
  }
  return {&job, pid, output};
}

void print_output(const Child& child) {
  std::array<char, 4096> buffer;
  lseek(child.output_descriptor, 0, SEEK_SET);
  for (ssize_t size = 0;
       (size = read(child.output_descriptor, buffer.data(), buffer.size())) > 0;) {
    std::fwrite(buffer.data(), 1, size, stdout);
  }
  close(child.output_descriptor);
  if (const int status = child.wait_status.value_or(0); WIFSIGNALED(status)) {
    fmt::print("{}: the process ended with signal {}\n", child.job->name, WTERMSIG(status));
  }
  std::fflush(stdout);
}

}  // namespace

size_t run_jobs(const std::vector<Job>& jobs, unsigned process_count) {
  std::deque<Child> children;
  size_t passed_count = 0;
  unsigned running_count = 0;
  for (auto next = jobs.begin(); next != jobs.end() || !children.empty();) {
    for (; next != jobs.end() && running_count < process_count; ++running_count) {
      children.push_back(start_child(*next++));
    }
    int status = 0;
    const auto child = std::ranges::find(children, wait(&status), &Child::pid);
    FLOWDISK_CHECK(child != children.end());
    child->wait_status = status;
    --running_count;
    passed_count += status == 0;
    for (; !children.empty() && children.front().wait_status; children.pop_front()) {
      print_output(children.front());
    }
  }
  return passed_count;
}

}  // namespace flowdisk::sim
