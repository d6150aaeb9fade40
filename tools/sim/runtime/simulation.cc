#include "sim/runtime/simulation.h"

#include <algorithm>
#include <limits>
#include <utility>

#include "base/error.h"

namespace flowdisk::sim {
namespace {

/// Exceeded only by a timer that restarts itself without a delay, which would stop virtual time.
constexpr uint64_t kMaxEventsWithoutTimeAdvance = 5'000'000;

}  // namespace

Simulation::EventId Simulation::schedule_at(Time deadline, Task task, OwnerId owner,
                                            LoopPhase phase) {
  if (owners_[owner].is_dropped) {
    return ~EventId{0};
  }
  if (free_slots_.empty()) {
    free_slots_.push_back(slots_.size());
    slots_.emplace_back();
  }
  const uint32_t index = free_slots_.back();
  free_slots_.pop_back();
  Slot& slot = slots_[index];
  slot.task = std::move(task);
  slot.owner = owner;
  slot.phase = phase;
  const EventId id = EventId{slot.generation} << 32 | index;
  queue_.push({std::max(deadline, now_), next_sequence_++, id});
  return id;
}

bool Simulation::cancel_event(EventId id) {
  Slot* slot = find_slot(id);
  if (slot != nullptr) {
    release_slot(*slot);
  }
  return slot != nullptr;
}

void Simulation::run_for(Duration duration) {
  const Time deadline = now_ + duration;
  while (run_next_event(deadline)) {
  }
}

bool Simulation::run_until(absl::FunctionRef<bool()> predicate, Duration timeout) {
  const Time deadline = now_ + timeout;
  while (!predicate()) {
    if (!run_next_event(deadline)) {
      return predicate();
    }
  }
  return true;
}

Simulation::OwnerId Simulation::create_owner(std::string name) {
  Cpu& cpu = get_cpu(name);
  owners_.push_back({std::move(name), &cpu});
  return owners_.size() - 1;
}

void Simulation::set_paused(OwnerId owner, bool is_paused) {
  owners_[owner].is_paused = is_paused;
  if (!is_paused) {
    for (const EventId id : std::exchange(owners_[owner].deferred_events, {})) {
      queue_.push({now_, next_sequence_++, id});
    }
    schedule_dispatch(owner, now_);
  }
}

void Simulation::drop_events(OwnerId owner) {
  owners_[owner].is_dropped = true;
  // The destructor of a task may schedule events, which invalidates iterators.
  for (size_t index = 0; index < slots_.size(); ++index) {
    if (slots_[index].task && slots_[index].owner == owner) {
      release_slot(slots_[index]);
    }
  }
}

Simulation::Slot* Simulation::find_slot(EventId id) {
  const auto index = static_cast<uint32_t>(id);
  return index < slots_.size() && slots_[index].generation == id >> 32 ? &slots_[index] : nullptr;
}

Task Simulation::release_slot(Slot& slot) {
  ++slot.generation;
  free_slots_.push_back(&slot - slots_.data());
  return std::exchange(slot.task, nullptr);
}

void Simulation::schedule_dispatch(OwnerId owner, Time time) {
  Owner& state = owners_[owner];
  if (!state.is_dispatch_scheduled && !state.ready_events.is_empty()) {
    state.is_dispatch_scheduled = true;
    queue_.push({state.cpu->reserve_start_time(time), next_sequence_++, owner});
  }
}

Simulation::Slot* Simulation::dispatch_ready_event(OwnerId owner, Time time) {
  Owner& state = owners_[owner];
  state.is_dispatch_scheduled = false;
  Slot* slot = nullptr;
  while (slot == nullptr && !state.is_paused && !state.ready_events.is_empty()) {
    slot = find_slot(state.ready_events.pop_event(time));
  }
  return slot;
}

Simulation::Slot* Simulation::admit_event(const QueueEntry& entry) {
  Slot* slot = find_slot(entry.id);
  if (slot == nullptr) {
    return nullptr;
  }
  Owner& owner = owners_[slot->owner];
  if (owner.is_paused) {
    owner.deferred_events.push_back(entry.id);
    return nullptr;
  }
  if (owner.is_dispatch_scheduled || (owner.cpu != nullptr && owner.cpu->is_enabled())) {
    owner.ready_events.push_event(slot->phase, entry.id);
    schedule_dispatch(slot->owner, entry.deadline);
    return nullptr;
  }
  return slot;
}

bool Simulation::run_next_event(Time deadline) {
  while (!queue_.empty() && queue_.top().deadline <= deadline) {
    const QueueEntry entry = queue_.top();
    queue_.pop();
    const bool is_dispatch = entry.id <= std::numeric_limits<OwnerId>::max();
    Slot* slot = is_dispatch ? dispatch_ready_event(entry.id, entry.deadline) : admit_event(entry);
    if (slot == nullptr) {
      continue;
    }
    events_at_current_time_ = entry.deadline == now_ ? events_at_current_time_ + 1 : 0;
    FLOWDISK_CHECK(events_at_current_time_ < kMaxEventsWithoutTimeAdvance);
    now_ = entry.deadline;
    ++event_count_;
    trace_hash_ = mix_bits(trace_hash_ + now_.time_since_epoch().count()) + slot->owner;
    running_owner_ = slot->owner;
    release_slot (*slot)();
    running_owner_ = kNoOwner;
    if (is_dispatch) {
      schedule_dispatch(entry.id, now_);
    }
    return true;
  }
  now_ = deadline;
  return false;
}

}  // namespace flowdisk::sim
