// Freezes the layers of detached disks for the manager. The last owner may have left writes in
// doubt, so that takes a session. A server opens it, because a host is trusted only with its own
// disks and a manager has no route to the servers.
#pragma once

#include <list>

#include "protocol/manager_link.h"
#include "replication/joint_freeze.h"
#include "server/server_context.h"

namespace flowdisk {

class DiskSealer {
 public:
  DiskSealer(const ServerContext& context, Network& network, ManagerLink& manager);

  /// Precedes the request for the batch's disk.
  void import_batch(const pb::ReleasedWrites& batch);
  void start_request(const pb::FreezeRequest& request);

 private:
  struct Job {
    std::map<DiskId, std::unique_ptr<DiskSession>> sessions;
    std::optional<JointFreeze> freeze;
  };

  /// Connects to the servers if necessary, and restarts the idle timeout.
  PoolClient& acquire_pool();

  const ServerContext& context_;
  Network& network_;
  ManagerLink& manager_;
  /// Null while unused, because it is connected to every server.
  std::unique_ptr<PoolClient> pool_;
  std::list<Job> jobs_;
  Timer idle_timer_;
};

}  // namespace flowdisk
