#include "load/interruption.h"

#include <atomic>
#include <csignal>
#include <thread>

#include "config/failure.h"
#include "load/clock.h"

namespace flowdisk::load {
namespace {

std::atomic<int> received_signal = 0;

}  // namespace

void install_interruption_handlers() {
  for (const int number : {SIGINT, SIGTERM, SIGHUP, SIGPIPE}) {
    std::signal(number, [](int signal_number) { received_signal = signal_number; });
  }
}

void sleep_until(Duration time) {
  while (received_signal == 0) {
    const Duration remaining = time - read_monotonic_clock();
    if (remaining <= 0s) {
      return;
    }
    std::this_thread::sleep_for(std::min<Duration>(remaining, 200ms));
  }
  throw Failure("interrupted by signal {}", received_signal.load());
}

}  // namespace flowdisk::load
