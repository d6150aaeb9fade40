#pragma once

#include <optional>
#include <string>

#include "dispatch/dispatcher.h"
#include "frontend/memory_budget.h"
#include "host/flow_meter.h"
#include "host/guest_links.h"
#include "host/ledger_link.h"
#include "host/state_store.h"
#include "host/work_pacer.h"
#include "protocol/manager_link.h"
#include "vhost/stop_deadlines.h"

namespace flowdisk::host {

/// What the disks of one host agent share. It outlives them.
struct HostContext {
  EventLoop& loop;
  Network& network;
  PoolClient& pool;
  Dispatcher& dispatcher;
  ManagerLink& manager;
  StateStore& store;
  std::string socket_directory;
  /// See `HostConfig` for these three.
  Callback<bool(const std::string&)> is_process_running;
  GuestLinks guest_links;
  Callback<std::string(const std::string&)> describe_process;
  MeterContext meters{LoopLagMeter(loop)};
  /// Sends a status to the manager once the current state is durable, or cannot be saved.
  Callback<void(pb::AttachmentStatus)> report_status;
  /// Runs when the `get_client_count()` of any disk may have changed.
  Task on_clients_changed;
  /// Runs when a client of any disk gets an error.
  Task on_request_failed;
  /// See `FlowShare::request_increase`.
  Callback<void(DiskId)> request_share_increase;
  /// The latest grant, for a weight of 1.
  std::optional<FlowGrant> grant_per_weight;
  /// `choose_first_counter` at the start of the process.
  uint32_t start_counter = choose_first_counter(loop);
  Time start_time = loop.now();
  frontend::MemoryBudget client_memory{frontend::kMaxBorrowedProcessBytes};
  vhost::StopDeadlines stop_deadlines;
  WorkPacer pacer{loop};
  LedgerLink ledger_link{loop, pool};
};

}  // namespace flowdisk::host
