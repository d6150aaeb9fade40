#pragma once

#include <string>
#include <vector>

#include "runtime/event_loop.h"
#include "sim/runtime/simulation.h"

namespace flowdisk::sim {

struct ClockOptions {
  /// Added to the monotonic clock. Must be greater than -1 h.
  Duration offset{};
  /// Added to the wall clock.
  Duration wall_offset{};
  /// The relative rate error: 0.001 gains 1 ms per second.
  double drift = 0;
};

enum class CrashKind : uint8_t {
  /// Like SIGKILL: peers see their connections close, and unsynced writes stay in the cache.
  kProcessExit,
  /// The machine stops answering until a new process attaches to the network on it. Unsynced
  /// writes are lost, kept or torn.
  kPowerLoss,
};

/// The event loop of one process. To restart a process, call `crash`, destroy the objects that
/// use it, and create a new one with the same machine name.
class SimProcess final : public EventLoop {
 public:
  explicit SimProcess(Simulation& simulation, std::string machine = "machine",
                      ClockOptions clock = {});
  SimProcess(const SimProcess&) = delete;
  SimProcess& operator=(const SimProcess&) = delete;
  ~SimProcess() override { crash(); }

  Time now() const override;
  WallTime get_wall_time() const override;
  uint64_t generate_random() override { return random_.generate(); }
  TimerId add_timer(Time deadline, Task task) override;
  void cancel_timer(TimerId id) override;

  /// Afterwards no callback of this process runs, and its calls have no external effect.
  void crash(CrashKind kind = CrashKind::kProcessExit);
  /// Like SIGSTOP and SIGCONT. The clock keeps running.
  void set_paused(bool is_paused);

  bool has_crashed() const { return has_crashed_; }
  bool is_paused() const { return is_paused_; }
  const std::string& get_machine() const { return machine_; }
  Simulation& get_simulation() const { return simulation_; }
  Simulation::OwnerId get_owner_id() const { return owner_id_; }

  /// Runs `task` in this process after `delay` of global time.
  void schedule_after(Duration delay, Task task) {
    simulation_.schedule_after(delay, std::move(task), owner_id_);
  }
  void add_crash_observer(Callback<void(CrashKind)> observer) {
    crash_observers_.push_back(std::move(observer));
  }

 private:
  Time convert_to_local(Time global_time) const;

  Simulation& simulation_;
  std::string machine_;
  ClockOptions clock_;
  Simulation::OwnerId owner_id_;
  Random random_;
  bool has_crashed_ = false;
  bool is_paused_ = false;
  std::vector<Callback<void(CrashKind)>> crash_observers_;
};

}  // namespace flowdisk::sim
