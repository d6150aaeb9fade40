// An io_uring instance with one callback per operation.
#pragma once

#include <absl/functional/function_ref.h>
#include <liburing.h>

#include <deque>
#include <memory>
#include <optional>
#include <vector>

#include "base/error.h"
#include "base/types.h"

namespace flowdisk {

class Ring {
 public:
  using OperationId = uint64_t;
  /// `has_more` is true if a multishot operation stays armed.
  using OperationCallback = Callback<void(int result, bool has_more)>;

  static Result<std::unique_ptr<Ring>> create();
  /// Waits for the operations that the kernel cannot cancel. Runs no callback.
  ~Ring();

  /// Queues the operation that `prepare` describes. `on_done` is destroyed after the last
  /// completion, even of a cancelled operation, so it can own the operation's memory.
  OperationId start(absl::FunctionRef<void(io_uring_sqe*)> prepare, OperationCallback on_done);
  /// Like `start`, for an operation whose success neither wakes the loop nor runs a callback.
  void start_unobserved(absl::FunctionRef<void(io_uring_sqe*)> prepare);
  /// The callback is not called again. The last completion of `id` must not have been delivered.
  void cancel(OperationId id);

  void submit();
  /// Submits, and waits for a completion or a signal.
  void wait();
  /// Submits, and collects completions without waiting.
  void poll();
  /// Makes no system call.
  bool has_events() const;
  /// Returns their number.
  uint32_t run_completions();

 private:
  struct Slot {
    OperationCallback on_done;
    uint32_t generation = 0;
    bool is_cancelled = false;
  };

  Ring() = default;
  io_uring_sqe* get_submission();

  io_uring ring_{};
  bool is_initialized_ = false;
  /// A deque, because a running callback may add slots.
  std::deque<Slot> slots_;
  std::vector<uint32_t> free_slots_;
};

/// Reports the readiness of a file descriptor. The callback may destroy the watch.
class ReadinessWatch {
 public:
  ReadinessWatch(Ring& ring, Callback<void(uint32_t events)> on_ready)
      : ring_(ring), on_ready_(std::move(on_ready)) {}
  ReadinessWatch(const ReadinessWatch&) = delete;
  ReadinessWatch& operator=(const ReadinessWatch&) = delete;
  ~ReadinessWatch() { cancel(); }

  /// Reports once that one of the poll(2) `events` is ready.
  void start_once(int descriptor, uint32_t events);
  /// Reports the current readiness and every later wake-up (edge-triggered).
  void start_repeating(int descriptor, uint32_t events);
  void cancel();
  bool is_pending() const { return id_.has_value(); }

 private:
  void start(int descriptor, uint32_t events, bool is_repeating);

  Ring& ring_;
  Callback<void(uint32_t)> on_ready_;
  std::optional<Ring::OperationId> id_;
};

}  // namespace flowdisk
