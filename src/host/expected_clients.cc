#include "host/expected_clients.h"

#include "runtime/process_name.h"

namespace flowdisk::host {
namespace {

/// QEMU's NBD client waits for up to 16 s between two attempts.
constexpr Duration kReconnectionTimeout = 20s;

}  // namespace

ExpectedClients::ExpectedClients(HostContext& context, const pb::StoredDisk& stored,
                                 Task on_expired)
    : context_(context),
      on_expired_(std::move(on_expired)),
      has_clients_(stored.has_clients()),
      processes_(stored.client_processes().begin(), stored.client_processes().end()) {
  // Their exit cannot be seen, so only the timeout applies to them.
  std::erase_if(processes_, is_process_pattern);
}

void ExpectedClients::start() {
  if (has_clients_) {
    check_timer_.start_after(kReconnectionTimeout);
  }
}

void ExpectedClients::record_connections(const std::set<std::string>& processes, bool has_guest) {
  const size_t reconnected_count =
      std::erase_if(processes_, [&](const auto& process) { return processes.contains(process); });
  if (has_guest || (reconnected_count > 0 && processes_.empty())) {
    has_clients_ = false;
    processes_.clear();
    check_timer_.cancel();
  }
}

void ExpectedClients::check_processes() {
  std::erase_if(processes_,
                [this](const auto& process) { return !context_.is_process_running(process); });
  has_clients_ = !processes_.empty();
  if (has_clients_) {
    check_timer_.start_after(kProcessCheckInterval);
  } else {
    on_expired_();
  }
}

}  // namespace flowdisk::host
