// The faults of a `FaultInjector` that concern a host's state file.
#include <spdlog/spdlog.h>

#include "sim/seeds/fault_injector.h"

namespace flowdisk::sim {

bool FaultInjector::fail_state_file() {
  HostNode& host = random_.choose_element(guests_).get_host();
  SimFile& file = host.state_file;
  if (file.is_unwritable) {
    return false;
  }
  const DurationRange normal_latency = file.save_latency;
  file.is_unwritable = true;
  file.failed_save_effect_probability = random_.generate_bool(0.3) ? 0.5 : 0;
  if (random_.generate_bool(0.2)) {
    file.save_latency = {1s, 4s};
  }
  if (!is_single_ && random_.generate_bool(0.5)) {
    // The next process finds an outdated file, or cannot read it.
    process_.schedule_after(choose_duration(10ms, 8s), [this, &host] {
      if (!is_healed_ && !is_verifying_image_) {
        host.state_file.is_unreadable = host.state_file.is_unwritable && random_.generate_bool(0.2);
        crash_host(host);
      }
    });
  }
  return schedule_undo(
      host.get_name() + " cannot write its state file",
      [&file, normal_latency] {
        file = {.contents = file.contents, .save_latency = normal_latency};
      },
      2s);
}

}  // namespace flowdisk::sim
