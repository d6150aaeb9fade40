#include "load/interruption.h"

#include <thread>

#include "load/clock.h"

namespace flowdisk::load {

void sleep_until(Duration time) {
  while (true) {
    check_interruption();
    const Duration remaining = time - read_monotonic_clock();
    if (remaining <= 0s) {
      return;
    }
    std::this_thread::sleep_for(std::min<Duration>(remaining, 200ms));
  }
}

}  // namespace flowdisk::load
