#pragma once

#include <optional>
#include <string>

#include "frontend/memory_budget.h"
#include "frontend/request.h"
#include "runtime/event_loop.h"
#include "vhost/guest_memory.h"
#include "vhost/stop_deadlines.h"

namespace flowdisk::vhost {

/// How the socket holder of an earlier agent passes a connection on.
struct Transfer {
  /// The holder repeats the front end's settings on it.
  std::unique_ptr<IpcConnection> channel;
  frontend::ConnectionRank rank;
};

/// What the connections to one export share.
struct ExportContext {
  /// Logs at most one message a second, because a guest can cause any number.
  void log_warning(std::string_view message);

  EventLoop& loop;
  frontend::ClientRegistry& registry;
  const std::string disk_name;
  std::string serial;
  uint64_t disk_bytes = 0;
  /// 0 means none.
  uint64_t limit_units = 0;
  uint64_t limit_bytes = 0;
  frontend::MemoryBudget memory;
  /// Calls `Client::resume` on each client and destroys the finished ones.
  Timer& service_timer;
  StopDeadlines& stop_deadlines;
  /// Creates a `Client` with these two arguments.
  Callback<void(std::unique_ptr<IpcConnection>, std::optional<Transfer>)> add_client;
  /// A connection may be waiting for the release of a request.
  bool has_waiting_request = false;
  MappingBudget mappings;
  Time next_warning_time;
};

}  // namespace flowdisk::vhost
