// The coordinator role: forwards for hosts that have no direct path to a server.
#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "placement/cluster_map.h"
#include "runtime/event_loop.h"
#include "runtime/metadata_store.h"
#include "runtime/network.h"
#include "runtime/revocation_list.h"

namespace flowdisk {

struct CoordinatorConfig {
  std::string listen_address;
  /// Used until the cluster map has been read from etcd.
  std::vector<ServerDescription> servers;
  std::vector<NodeAddress> managers;
  /// Returns the cumulative time in which the event loop did not wait for events.
  std::function<Duration()> get_busy_time = [] { return Duration{}; };
  /// The process's list, which its network enforces. The manager adds to it.
  std::shared_ptr<RevocationList> revocations = std::make_shared<RevocationList>();
};

class Coordinator {
 public:
  virtual ~Coordinator() = default;

  /// Returns the cumulative device units of the forwarded requests.
  virtual uint64_t get_forwarded_units() const = 0;
};

/// The references outlive the coordinator.
Result<std::unique_ptr<Coordinator>> start_coordinator(EventLoop& loop, Network& network,
                                                       MetadataStore& metadata,
                                                       CoordinatorConfig config);

}  // namespace flowdisk
