// Loads and saves the host agent's state file.
#pragma once

#include <vector>

#include "base/lifetime.h"
#include "protocol/host_state.pb.h"
#include "runtime/event_loop.h"
#include "runtime/storage.h"

namespace flowdisk::host {

class StateStore {
 public:
  /// `get_state` returns what to save. After `on_error` nothing more is saved.
  StateStore(EventLoop& loop, StateFile& file, Callback<pb::HostState()> get_state,
             Callback<void(const Error&)> on_error);

  /// Returns an empty state if the file does not exist.
  Result<pb::HostState> load_state();
  /// Runs `on_durable`, if set, once a state no older than this call is durable. Concurrent calls
  /// share one write, and their tasks run in order.
  void save_state(Task on_durable = {});
  /// Saves within `delay`. For frequent changes on which no guarantee depends.
  void save_state_lazily(Duration delay = 500ms);
  /// Protects the file from the partial state of an agent that failed to start.
  void disable_writes() { is_disabled_ = true; }

 private:
  void write_file();

  EventLoop& loop_;
  StateFile& file_;
  Callback<pb::HostState()> get_state_;
  Callback<void(const Error&)> on_error_;
  std::vector<Task> waiting_tasks_;
  bool is_disabled_ = false;
  bool is_dirty_ = false;
  bool is_writing_ = false;
  Timer write_timer_;
  Timer lazy_timer_;
  Lifetime lifetime_;
};

}  // namespace flowdisk::host
