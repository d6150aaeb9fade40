// Virtual time and the event queue that all simulated processes share.
#pragma once

#include <absl/functional/function_ref.h>

#include <deque>
#include <map>
#include <queue>
#include <string>
#include <vector>

#include "base/random.h"
#include "base/types.h"
#include "sim/runtime/cpu.h"
#include "sim/runtime/run_queue.h"

namespace flowdisk::sim {

/// Must outlive every other simulated object.
class Simulation {
 public:
  /// Never 0.
  using EventId = uint64_t;
  /// Identifies a set of events that are paused or dropped together.
  using OwnerId = uint32_t;
  static constexpr OwnerId kNoOwner = 0;
  static constexpr Time kStartTime{1h};

  explicit Simulation(uint64_t seed = 1) : random_(seed) {}
  Simulation(const Simulation&) = delete;
  Simulation& operator=(const Simulation&) = delete;
  ~Simulation() { drop_events(kNoOwner); }

  /// Global time, without any process's offset or drift.
  Time now() const { return now_; }
  Duration get_elapsed() const { return now_ - kStartTime; }
  Random& get_random() { return random_; }

  /// Events with equal deadlines run in the order of scheduling. If the CPU of `owner` is enabled,
  /// an event only becomes ready at its deadline, and then waits for its turn in `phase`.
  EventId schedule_at(Time deadline, Task task, OwnerId owner = kNoOwner,
                      LoopPhase phase = LoopPhase::kInput);
  EventId schedule_after(Duration delay, Task task, OwnerId owner = kNoOwner) {
    return schedule_at(now_ + delay, std::move(task), owner);
  }
  /// Returns false if `id` is not pending.
  bool cancel_event(EventId id);

  void run_for(Duration duration);
  /// Evaluates `predicate` after each event. Returns false if `timeout` elapses first.
  bool run_until(absl::FunctionRef<bool()> predicate, Duration timeout = 60s);

  /// Owners of the same name use the same CPU.
  OwnerId create_owner(std::string name = {});
  /// Applies at once, to the current and later processes of `machine`.
  void set_cpu_options(const std::string& machine, const CpuOptions& options) {
    get_cpu(machine).set_options(now_, options, random_.generate());
  }
  Cpu& get_cpu(const std::string& machine) { return cpus_[machine]; }
  /// Returns the name of the running event's owner, or an empty string.
  const std::string& get_running_owner_name() const { return owners_[running_owner_].name; }
  /// Events of a paused owner that become due run when it resumes.
  void set_paused(OwnerId owner, bool is_paused);
  /// Destroys the pending events of `owner` and all that it schedules later.
  void drop_events(OwnerId owner);

  uint64_t get_event_count() const { return event_count_; }
  /// A hash of the time and owner of every event so far. Equal runs have equal hashes.
  uint64_t get_trace_hash() const { return trace_hash_; }

 private:
  struct Slot {
    Task task;
    OwnerId owner = kNoOwner;
    uint32_t generation = 1;
    LoopPhase phase = LoopPhase::kInput;
  };
  struct QueueEntry {
    Time deadline;
    uint64_t sequence;
    /// An `OwnerId` instead, which is lower than every event's id, runs that owner's next event.
    EventId id;

    bool operator>(const QueueEntry& other) const {
      return deadline != other.deadline ? deadline > other.deadline : sequence > other.sequence;
    }
  };
  struct Owner {
    std::string name;
    Cpu* cpu = nullptr;
    bool is_paused = false;
    bool is_dropped = false;
    std::vector<EventId> deferred_events;
    RunQueue ready_events;
    bool is_dispatch_scheduled = false;
  };

  Slot* find_slot(EventId id);
  Task release_slot(Slot& slot);
  void schedule_dispatch(OwnerId owner, Time time);
  /// These two return the event that runs now, or null.
  Slot* dispatch_ready_event(OwnerId owner, Time time);
  Slot* admit_event(const QueueEntry& entry);
  /// Returns false if no event is due by `deadline`.
  bool run_next_event(Time deadline);

  Random random_;
  Time now_ = kStartTime;
  OwnerId running_owner_ = kNoOwner;
  uint64_t next_sequence_ = 0;
  uint64_t event_count_ = 0;
  uint64_t trace_hash_ = 0;
  uint64_t events_at_current_time_ = 0;
  std::vector<Slot> slots_;
  std::vector<uint32_t> free_slots_;
  std::map<std::string, Cpu> cpus_;
  std::deque<Owner> owners_{1};
  std::priority_queue<QueueEntry, std::vector<QueueEntry>, std::greater<>> queue_;
};

}  // namespace flowdisk::sim
