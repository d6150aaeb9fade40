#include "linux/loop/timer_heap.h"

#include <algorithm>
#include <utility>

#include "base/error.h"

namespace flowdisk {

EventLoop::TimerId TimerHeap::add(Time deadline, Task task) {
  if (free_slots_.empty()) {
    free_slots_.push_back(slots_.size());
    slots_.emplace_back();
  }
  const uint32_t slot_index = free_slots_.back();
  free_slots_.pop_back();
  slots_[slot_index].task = std::move(task);
  heap_.emplace_back();
  insert_entry(heap_.size() - 1, {deadline, next_sequence_++, slot_index});
  return get_id(slot_index);
}

void TimerHeap::cancel(EventLoop::TimerId id) {
  const auto slot_index = static_cast<uint32_t>(id);
  FLOWDISK_CHECK(slot_index < slots_.size() && get_id(slot_index) == id);
  if (slots_[slot_index].heap_index != kNotInHeap) {
    remove_entry(slots_[slot_index].heap_index);
  }
  release_slot(slot_index);
}

std::optional<Time> TimerHeap::get_next_deadline() const {
  return heap_.empty() ? std::nullopt : std::optional(heap_.front().deadline);
}

bool TimerHeap::run_due(Time now) {
  due_ids_.clear();
  while (!heap_.empty() && heap_.front().deadline <= now) {
    due_ids_.push_back(get_id(heap_.front().slot_index));
    remove_entry(0);
  }
  for (const EventLoop::TimerId id : due_ids_) {
    const auto slot_index = static_cast<uint32_t>(id);
    if (get_id(slot_index) == id) {
      release_slot(slot_index)();
    }
  }
  return !due_ids_.empty();
}

EventLoop::TimerId TimerHeap::get_id(uint32_t slot_index) const {
  return uint64_t{slots_[slot_index].generation} << 32 | slot_index;
}

Task TimerHeap::release_slot(uint32_t slot_index) {
  Slot& slot = slots_[slot_index];
  slot.generation = std::max(slot.generation + 1, 1U);
  free_slots_.push_back(slot_index);
  return std::exchange(slot.task, nullptr);
}

void TimerHeap::remove_entry(size_t heap_index) {
  slots_[heap_[heap_index].slot_index].heap_index = kNotInHeap;
  const Entry last = heap_.back();
  heap_.pop_back();
  if (heap_index < heap_.size()) {
    insert_entry(heap_index, last);
  }
}

void TimerHeap::insert_entry(size_t heap_index, const Entry& entry) {
  while (heap_index > 0 && entry < heap_[(heap_index - 1) / 2]) {
    store_entry(heap_index, heap_[(heap_index - 1) / 2]);
    heap_index = (heap_index - 1) / 2;
  }
  for (size_t child = 2 * heap_index + 1; child < heap_.size(); child = 2 * heap_index + 1) {
    if (child + 1 < heap_.size() && heap_[child + 1] < heap_[child]) {
      ++child;
    }
    if (entry < heap_[child]) {
      break;
    }
    store_entry(heap_index, heap_[child]);
    heap_index = child;
  }
  store_entry(heap_index, entry);
}

void TimerHeap::store_entry(size_t heap_index, const Entry& entry) {
  heap_[heap_index] = entry;
  slots_[entry.slot_index].heap_index = heap_index;
}

}  // namespace flowdisk
