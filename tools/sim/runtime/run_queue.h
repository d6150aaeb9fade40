// The order in which a busy event loop runs its ready events. It is that of
// src/linux/linux_loop.cc.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <deque>
#include <utility>

namespace flowdisk::sim {

/// The phases of one iteration of the loop.
enum class LoopPhase : uint8_t { kInput, kTimer, kFlush };

/// Each phase runs the events that were ready at its start. Later ones wait for its next turn.
class RunQueue {
 public:
  bool is_empty() const { return std::ranges::all_of(events_, &std::deque<uint64_t>::empty); }

  void push_event(LoopPhase phase, uint64_t id) { get_events(phase).push_back(id); }

  /// Requires `!is_empty()`.
  uint64_t pop_event() {
    while (remaining_count_ == 0) {
      step_ = (step_ + 1) % kSteps.size();
      remaining_count_ = get_events(kSteps.at(step_)).size();
    }
    --remaining_count_;
    std::deque<uint64_t>& events = get_events(kSteps.at(step_));
    const uint64_t id = events.front();
    events.pop_front();
    return id;
  }

 private:
  /// Timers that other timers start run in the same iteration, up to a depth of four.
  static constexpr std::array kSteps{LoopPhase::kInput, LoopPhase::kTimer, LoopPhase::kTimer,
                                     LoopPhase::kTimer, LoopPhase::kTimer, LoopPhase::kFlush};

  std::deque<uint64_t>& get_events(LoopPhase phase) {
    return events_.at(std::to_underlying(phase));
  }

  std::array<std::deque<uint64_t>, 3> events_;
  size_t step_ = kSteps.size() - 1;
  size_t remaining_count_ = 0;
};

}  // namespace flowdisk::sim
