#include "server/membership/planned_stop.h"

#include <spdlog/spdlog.h>

#include "placement/leave.h"
#include "server/storage_server.h"

namespace flowdisk {
namespace {

/// The shutdown of a whole pool must not hang. Without a leave, the stop is an ordinary failure.
constexpr Duration kLeaveRequestTimeout = 3s;
/// Lets the new map reach the hosts, so that none waits for this process.
constexpr Duration kExitDelay = 200ms;

}  // namespace

void PlannedStop::start(Task on_ready) {
  if (!std::exchange(is_started_, true)) {
    on_ready_ = std::move(on_ready);
    exit_timer_.start_after(kLeaveRequestTimeout);
  }
}

void PlannedStop::add_leave_request(pb::MembershipReport& report) {
  report.clear_slowness();
  report.clear_leave_timeout_ms();
  if (is_decided_) {
    return;
  }
  const MapReplica& maps = context_.maps;
  const Duration timeout = context_.config.leave_timeout;
  Duration exit_delay{};
  if (maps.has_joined() && is_restarting(maps.get_own_entry())) {
    spdlog::info(
        "leaving for a planned restart; the rebuild starts in {} s",
        (maps.get_own_entry().leave_timeout_ms() - maps.get_own_entry().leave_time_ms()) / 1000);
    exit_delay = kExitDelay;
  } else if (maps.is_up() && timeout > 0s) {
    const Result<> checked = check_planned_restart(maps.get_map(), maps.get_own_id(), {});
    if (checked && !report.has_device_fault()) {
      return report.set_leave_timeout_ms(timeout / 1ms);
    }
    spdlog::warn("stopping as in a failure: {}",
                 checked ? report.device_fault().problem() : checked.error().message);
  }
  is_decided_ = true;
  exit_timer_.start_after(exit_delay);
}

void PlannedStop::finish() {
  if (!std::exchange(is_decided_, true)) {
    spdlog::warn("stopping as in a failure: no leave was committed within {} s",
                 kLeaveRequestTimeout / 1s);
  }
  std::exchange(on_ready_, nullptr)();
}

}  // namespace flowdisk
