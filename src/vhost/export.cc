#include "vhost/export.h"

#include <algorithm>

#include "vhost/client.h"

namespace flowdisk::vhost {

Export::Export(EventLoop& loop, frontend::ClientRegistry& registry, std::string disk_name,
               uint64_t size_bytes, frontend::MemoryBudget& process_memory,
               StopDeadlines& stop_deadlines)
    : service_timer_(loop, [this] { service_clients(); }),
      context_(new ExportContext{
          .loop = loop,
          .registry = registry,
          .disk_name = std::move(disk_name),
          .disk_bytes = size_bytes,
          .memory = {frontend::kMaxExportBytes, frontend::kGuaranteedExportBytes, process_memory},
          .service_timer = service_timer_,
          .stop_deadlines = stop_deadlines,
          .add_client = std::bind_front(&Export::add_client, this)}) {}

Export::~Export() = default;

Result<> Export::listen(Ipc& ipc, const std::string& socket_path) {
  if (listener_ != nullptr && listener_->is_reachable()) {
    return {};
  }
  auto listener = ipc.listen(socket_path, std::bind_front(&Export::add_connection, this));
  FLOWDISK_RETURN_IF_ERROR(listener);
  listener_ = std::move(*listener);
  return {};
}

void Export::set_serial(std::string serial) { context_->serial = std::move(serial); }

void Export::set_size(uint64_t size_bytes) {
  context_->disk_bytes = size_bytes;
  for (const auto& client : clients_) {
    client->announce_size();
  }
}

void Export::set_limits(uint64_t units, uint64_t bytes) {
  context_->limit_units = units;
  context_->limit_bytes = bytes;
  if (context_->has_waiting_request) {
    service_timer_.start_soon();
  }
}

void Export::set_traffic_class(TrafficClass traffic_class) {
  traffic_class_ = traffic_class;
  for (const auto& client : clients_) {
    client->set_traffic_class(traffic_class);
  }
}

Time Export::find_space_wait_start() const {
  Time start_time = Time::max();
  for (const auto& client : clients_) {
    start_time = std::min(start_time, client->find_space_wait_start());
  }
  return start_time;
}

size_t Export::count_open_connections() const {
  return std::ranges::count_if(clients_, &Client::is_open);
}

std::string Export::find_guest_process() const {
  for (const auto& client : clients_) {
    if (client->is_open() && !client->is_negotiating()) {
      return client->get_process();
    }
  }
  return {};
}

void Export::add_connection(std::unique_ptr<IpcConnection> connection) {
  if (!context_->registry.get_backend().is_accepting_connections()) {
    return;
  }
  if (count_open_connections() == kMaxExportConnectionCount) {
    // Connections that never send a message must not lock out a reconnecting VM.
    const auto evicted = std::ranges::find_if(clients_, &Client::is_negotiating);
    if (evicted == clients_.end()) {
      context_->log_warning(
          fmt::format("refusing a vhost-user connection: the connection count is at its limit {}",
                      kMaxExportConnectionCount));
      return;
    }
    (*evicted)->close();
  }
  add_client(std::move(connection), /*transfer=*/std::nullopt);
}

void Export::add_client(std::unique_ptr<IpcConnection> connection,
                        std::optional<Transfer> transfer) {
  connection->set_traffic_class(traffic_class_);
  clients_.push_back(
      std::make_unique<Client>(std::move(connection), std::move(transfer), *context_));
}

void Export::service_clients() {
  std::erase_if(clients_, [](const auto& client) { return client->is_finished(); });
  if (std::exchange(context_->has_waiting_request, false)) {
    for (const auto& client : clients_) {
      client->resume();
    }
  }
}

}  // namespace flowdisk::vhost
