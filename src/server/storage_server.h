// The storage server role.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "protocol/lease.h"
#include "runtime/event_loop.h"
#include "runtime/metadata_store.h"
#include "runtime/network.h"
#include "runtime/revocation_list.h"
#include "runtime/storage.h"
#include "store/block_store.h"
#include "store/device_model_config.h"

namespace flowdisk {

struct ServerConfig {
  /// The server's name in the cluster map. It waits until the map has that name.
  std::string name;
  std::vector<std::string> listen_addresses;
  /// As other nodes reach them. Unless this is empty, a join requires that the map has one of them.
  std::vector<std::string> addresses;
  /// See `ServerEntry::boot_id`.
  uint64_t boot_id = 0;
  std::vector<NodeAddress> managers;
  std::optional<DeviceModelConfig> device_model;
  /// The target duration of one scrub pass over all stored data.
  Duration scrub_period = 7 * 24h;
  /// How long the leaves of `StorageServer::prepare_stop` may last in sum. At most
  /// `kMaxLeaveTimeout`. 0 makes every stop a failure.
  Duration leave_timeout = 15min;
  /// At most `kReadLease`. 0 confirms the group epoch with the other members for every read.
  Duration read_lease = kReadLease;
  /// Status lists this as a problem, unless it is empty.
  std::string device_warning;
  /// Refuses new data early enough that the pool can rebuild after the loss of any one machine.
  bool has_rebuild_reserve = true;
  /// For tests: false keeps the store in format 1, as an upgrade does until it is finalized.
  bool migrates_store = true;
  IndexOptions index_options;
  /// For tests: replaces the opened store with a wrapper of it.
  std::function<std::unique_ptr<BlockStore>(EventLoop&, std::unique_ptr<BlockStore>)> wrap_store;
  /// Called every second, because an operator may change the process's limits.
  std::function<StoreLimits()> get_store_limits = [] { return StoreLimits(); };
  /// Returns the cumulative time in which the event loop did not wait for events.
  std::function<Duration()> get_busy_time = [] { return Duration{}; };
  /// Returns the cumulative time for which the event loop's thread ran on a core.
  std::function<Duration()> get_cpu_time = [] { return Duration{}; };
  /// The process's list, which its network enforces. The manager adds to it.
  std::shared_ptr<RevocationList> revocations = std::make_shared<RevocationList>();
};

class StorageServer {
 public:
  virtual ~StorageServer() = default;

  /// Returns true while the cluster map lists this process as up.
  virtual bool is_serving() const = 0;
  /// Returns null until recovery has ended.
  virtual const BlockStore* get_store() const = 0;
  /// Returns the wait for this server's loop that every recent reserved flow can absorb.
  virtual Duration compute_delay_tolerance() const = 0;
  /// Requests a leave (placement/leave.h). The caller ends the process after `on_ready`, which runs
  /// within 3 s, possibly inside this call.
  virtual void prepare_stop(Task on_ready) = 0;
  /// Returns what the process must commit when it stops, after its last reply to a host.
  virtual std::optional<MetadataTransaction> create_final_transaction() const = 0;
  /// For test clusters: changes the speed of the device model.
  virtual void set_model_speed(double speed) = 0;
};

/// `on_fatal_error` reports a failed device, an unusable store or an address in use. The caller
/// then ends the process. The references outlive the server.
std::unique_ptr<StorageServer> start_storage_server(EventLoop& loop, Network& network,
                                                    Storage& storage, MetadataStore& metadata,
                                                    ServerConfig config,
                                                    Callback<void(const Error&)> on_fatal_error);

}  // namespace flowdisk
