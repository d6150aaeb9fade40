#include "sim/runtime/process.h"

#include <algorithm>
#include <utility>

#include "base/error.h"

namespace flowdisk::sim {
namespace {

constexpr WallTime kStartWallTime{1'800'000'000s};
/// Keeps the clock conversion of `Time::max()` from overflowing.
constexpr Duration kMaxTimerDelay = 24h * 365;

Duration scale_duration(Duration duration, double factor) {
  return Duration(static_cast<int64_t>(static_cast<double>(duration.count()) * factor));
}

}  // namespace

SimProcess::SimProcess(Simulation& simulation, std::string machine, ClockOptions clock)
    : simulation_(simulation),
      machine_(std::move(machine)),
      clock_(clock),
      owner_id_(simulation.create_owner(machine_)),
      random_(simulation.get_random().generate()) {}

Time SimProcess::now() const { return convert_to_local(simulation_.now()); }

WallTime SimProcess::get_wall_time() const {
  return kStartWallTime + simulation_.get_elapsed() + clock_.wall_offset;
}

EventLoop::TimerId SimProcess::add_timer(Time deadline, Task task) {
  const Time local_now = now();
  Time global_deadline = simulation_.now();
  if (deadline > local_now) {
    deadline = std::min(deadline, local_now + kMaxTimerDelay);
    global_deadline += scale_duration(deadline - local_now, 1 / (1 + clock_.drift));
    while (convert_to_local(global_deadline) < deadline) {
      global_deadline += 1ns;
    }
  }
  return simulation_.schedule_at(global_deadline, std::move(task), owner_id_, LoopPhase::kTimer);
}

void SimProcess::cancel_timer(TimerId id) {
  const bool was_pending = simulation_.cancel_event(id);
  FLOWDISK_CHECK(was_pending || has_crashed_);
}

void SimProcess::crash(CrashKind kind) {
  if (std::exchange(has_crashed_, true)) {
    return;
  }
  for (auto& observer : std::exchange(crash_observers_, {})) {
    observer(kind);
  }
  simulation_.drop_events(owner_id_);
}

void SimProcess::set_paused(bool is_paused) {
  is_paused_ = is_paused;
  simulation_.set_paused(owner_id_, is_paused);
}

Time SimProcess::convert_to_local(Time global_time) const {
  return global_time + clock_.offset +
         scale_duration(global_time - Simulation::kStartTime, clock_.drift);
}

}  // namespace flowdisk::sim
