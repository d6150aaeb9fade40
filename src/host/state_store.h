// Loads and saves the host agent's state file. The agent keeps serving while the file is unusable
// (journal/unwritable-host-state.md).
#pragma once

#include <deque>
#include <vector>

#include "base/lifetime.h"
#include "protocol/host_state.pb.h"
#include "runtime/event_loop.h"
#include "runtime/storage.h"

namespace flowdisk::host {

/// The interval between attempts to use a state file or socket that has failed.
inline constexpr Duration kFileRetryInterval = 1s;

class StateStore {
 public:
  using SaveCallback = Callback<void(bool is_durable)>;

  /// `get_state` returns the serialized `pb::HostState` to save. `on_problem_changed` runs when
  /// `get_problem()` changes.
  StateStore(EventLoop& loop, StateFile& file, Callback<std::string()> get_state,
             Task on_problem_changed);

  /// Returns an empty state if the file does not exist, and `ErrorCode::kInvalidArgument` if it has
  /// an unknown format version. A failure sets the problem.
  Result<pb::HostState> load_state();
  /// Nothing is written before this call, so that a partial state never replaces the file.
  void enable_writes();
  /// Runs `on_done(true)` once a state no older than this call is durable, or `on_done(false)` once
  /// there is a problem. The file then holds any of the states since the last durable one, and the
  /// store retries by itself. Concurrent calls share one write, and their callbacks run in order.
  void save_state(SaveCallback on_done = {});
  /// Runs `on_saved` once the next process would load a state no older than this call. That takes
  /// as long as neither the file nor its fallback copy can be written.
  void wait_until_restorable(Task on_saved);
  /// Saves within `delay`. For frequent changes on which no guarantee depends.
  void save_state_lazily(Duration delay = 500ms);
  /// Returns why the latest load or write failed or is overdue, or an empty string.
  const std::string& get_problem() const { return problem_; }

 private:
  void write_file();
  void handle_write_done(const Result<>& result);
  void set_problem(std::string problem);
  void fail_callbacks();

  EventLoop& loop_;
  StateFile& file_;
  Callback<std::string()> get_state_;
  Task on_problem_changed_;
  std::string problem_;
  /// Of the write in progress, and of the next one.
  std::vector<SaveCallback> writing_callbacks_;
  std::vector<SaveCallback> waiting_callbacks_;
  std::deque<Task> restorable_tasks_;
  /// How many of `restorable_tasks_` the write in progress covers.
  std::ptrdiff_t covered_task_count_ = 0;
  bool is_enabled_ = false;
  bool is_dirty_ = false;
  bool is_writing_ = false;
  Time next_write_time_;
  Timer write_timer_{loop_, [this] { write_file(); }};
  Timer lazy_timer_{loop_, [this] { save_state(); }};
  Timer timeout_timer_;
  Timer failure_timer_{loop_, [this] { fail_callbacks(); }};
  Lifetime lifetime_;
};

}  // namespace flowdisk::host
