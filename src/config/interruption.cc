#include "config/interruption.h"

#include <atomic>
#include <csignal>
#include <cstring>

#include "config/failure.h"

namespace flowdisk {
namespace {

std::atomic<int> received_signal = 0;

}  // namespace

void install_interruption_handlers() {
  for (const int number : {SIGINT, SIGTERM, SIGHUP, SIGPIPE}) {
    // `nohup` passes on SIG_IGN.
    if (number != SIGHUP || std::signal(number, SIG_IGN) != SIG_IGN) {
      std::signal(number, [](int signal_number) { received_signal = signal_number; });
    }
  }
}

void check_interruption() {
  if (received_signal != 0) {
    throw Failure("interrupted by SIG{}", sigabbrev_np(received_signal));
  }
}

}  // namespace flowdisk
