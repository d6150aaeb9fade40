// A vhost-user-blk back end for one disk on one Unix socket. See docs/vhost-user.md.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "frontend/memory_budget.h"
#include "frontend/request.h"
#include "runtime/event_loop.h"
#include "runtime/ipc.h"
#include "vhost/stop_deadlines.h"

namespace flowdisk::vhost {

/// Of open connections.
inline constexpr size_t kMaxExportConnectionCount = 8;

class Client;
struct ExportContext;
struct Transfer;

/// The destructor closes every connection and invalidates the requests that the backend holds.
class Export {
 public:
  /// The references outlive the export. All exports share `process_memory` and `stop_deadlines`.
  Export(EventLoop& loop, frontend::ClientRegistry& registry, std::string disk_name,
         uint64_t size_bytes, frontend::MemoryBudget& process_memory,
         StopDeadlines& stop_deadlines);
  ~Export();

  Result<> listen(Ipc& ipc, const std::string& socket_path);
  bool is_listening() const { return listener_ != nullptr; }
  /// An empty `serial` selects the disk's name.
  void set_serial(std::string serial);
  /// Running guests get an interrupt.
  void set_size(uint64_t size_bytes);
  /// Per second; 0 means none. A connection then takes only one second of requests from its rings,
  /// because QEMU is frozen while it waits for those to pause or migrate the VM.
  void set_limits(uint64_t units, uint64_t bytes);
  /// Applies to the open connections and to later ones.
  void set_traffic_class(TrafficClass traffic_class);
  /// See `Device::find_space_wait_start`.
  Time find_space_wait_start() const;
  size_t get_connection_count() const { return clients_.size(); }
  size_t count_open_connections() const;
  /// Returns the peer of an open connection that has negotiated features, or an empty string.
  std::string find_guest_process() const;

 private:
  void add_connection(std::unique_ptr<IpcConnection> connection);
  void add_client(std::unique_ptr<IpcConnection> connection, std::optional<Transfer> transfer);
  void service_clients();

  Timer service_timer_;
  const std::unique_ptr<ExportContext> context_;
  TrafficClass traffic_class_ = TrafficClass::kDefault;
  std::vector<std::unique_ptr<Client>> clients_;
  std::unique_ptr<Listener> listener_;
};

}  // namespace flowdisk::vhost
