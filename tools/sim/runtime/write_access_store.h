#pragma once

#include <set>

#include "frontend/write_access.h"

namespace flowdisk::sim {

/// Survives a simulated agent process if it outlives the `ClientRegistry`.
struct MemoryWriteAccessStore final : frontend::WriteAccessStore {
  frontend::WriteAccessState load_state() override { return state; }
  void save_state(const frontend::WriteAccessState& new_state) override { state = new_state; }
  bool is_process_running(const std::string& process) override {
    return !exited_processes.contains(process);
  }
  std::string describe_process(const std::string& process) override { return process; }

  frontend::WriteAccessState state;
  std::set<std::string> exited_processes;
};

}  // namespace flowdisk::sim
