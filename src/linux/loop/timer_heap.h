#pragma once

#include <limits>
#include <optional>
#include <vector>

#include "runtime/event_loop.h"

namespace flowdisk {

/// Pending timers in a binary heap with back references, so that a cancellation frees its entry at
/// once. Timers with equal deadlines run in insertion order.
class TimerHeap {
 public:
  EventLoop::TimerId add(Time deadline, Task task);
  /// `id` must be pending.
  void cancel(EventLoop::TimerId id);
  std::optional<Time> get_next_deadline() const;
  /// Runs the timers that are due at `now`, apart from those that their tasks add. Returns false
  /// if none was due.
  bool run_due(Time now);

 private:
  static constexpr uint32_t kNotInHeap = std::numeric_limits<uint32_t>::max();

  struct Slot {
    Task task;
    /// Raised when the slot is released. The high half of a timer's id.
    uint32_t generation = 1;
    uint32_t heap_index = kNotInHeap;
  };
  struct Entry {
    Time deadline;
    uint64_t sequence;
    uint32_t slot_index;

    auto operator<=>(const Entry&) const = default;
  };

  EventLoop::TimerId get_id(uint32_t slot_index) const;
  Task release_slot(uint32_t slot_index);
  void remove_entry(size_t heap_index);
  /// Stores `entry` in the vacant `heap_index` and restores the heap order.
  void insert_entry(size_t heap_index, const Entry& entry);
  void store_entry(size_t heap_index, const Entry& entry);

  std::vector<Entry> heap_;
  std::vector<Slot> slots_;
  std::vector<uint32_t> free_slots_;
  std::vector<EventLoop::TimerId> due_ids_;
  uint64_t next_sequence_ = 0;
};

}  // namespace flowdisk
