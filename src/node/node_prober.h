// Watches the nodes that have no control link to the leader: etcd members and managers.
#pragma once

#include "base/lifetime.h"
#include "config/cluster_config.h"
#include "linux/linux_loop.h"
#include "manager/manager.h"
#include "metadata/https_client.h"

namespace flowdisk {

class NodeProber {
 public:
  /// `config` is a manager's, and outlives the prober.
  NodeProber(LinuxLoop& loop, const NodeConfig& config);

  /// Omits this manager. A node counts as connected until its latest probes have all failed. The
  /// probe of an etcd member is a linearizable read, which also fails outside the quorum.
  std::vector<NodeStatus> list_nodes() const;

 private:
  struct Target {
    const NodeEntry* entry;
    NodeStatus status;
    uint32_t failure_count = 0;
  };

  void probe_nodes();
  static void handle_response(Target& target, const HttpsResponse& response);

  LinuxLoop& loop_;
  std::vector<Target> targets_;
  HttpsClient etcd_client_;
  HttpsClient manager_client_;
  Timer timer_{loop_, [this] { probe_nodes(); }};
  Lifetime lifetime_;
};

}  // namespace flowdisk
