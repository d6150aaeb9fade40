#include "load/cpu_starvation.h"

#include <sys/syscall.h>
#include <unistd.h>

#include <condition_variable>
#include <csignal>
#include <mutex>
#include <random>

#include "config/failure.h"
#include "config/files.h"

namespace flowdisk::load {

std::jthread starve_process(pid_t pid, double running_share, double mean_pause_seconds,
                            uint64_t seed) {
  // Unlike the process ID, the descriptor cannot refer to another process after the node's exit.
  const auto descriptor = static_cast<int>(syscall(SYS_pidfd_open, pid, 0));
  if (descriptor < 0) {
    throw Failure("cannot starve process {}: {}", pid, describe_errno());
  }
  return std::jthread([=](const std::stop_token& stop) {
    std::mt19937_64 generator(seed);
    std::mutex mutex;
    std::unique_lock lock(mutex);
    std::condition_variable_any stop_condition;
    const auto signal_and_wait = [&](int signal_number, double mean_seconds) {
      syscall(SYS_pidfd_send_signal, descriptor, signal_number, nullptr, 0);
      const std::chrono::duration<double> interval(
          std::exponential_distribution(1 / mean_seconds)(generator));
      stop_condition.wait_for(lock, stop, interval, [] { return false; });
    };
    while (!stop.stop_requested()) {
      signal_and_wait(SIGSTOP, mean_pause_seconds);
      signal_and_wait(SIGCONT, mean_pause_seconds * running_share / (1 - running_share));
    }
    close(descriptor);
  });
}

}  // namespace flowdisk::load
