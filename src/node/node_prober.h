// Watches the nodes that have no control link to the leader: etcd members and managers.
#pragma once

#include "base/lifetime.h"
#include "config/cluster_config.h"
#include "linux/loop/linux_loop.h"
#include "manager/manager.h"
#include "node/etcd_membership.h"

namespace flowdisk {

class NodeProber {
 public:
  /// `config` is a manager's, and outlives the prober.
  NodeProber(LinuxLoop& loop, const NodeConfig& config);

  /// Omits this manager, and includes the etcd members that only etcd lists. A node counts as
  /// connected until its latest probes have all failed. The probe of an etcd member is a
  /// linearizable read, which also fails outside the quorum.
  std::vector<NodeStatus> list_nodes() const;

 private:
  struct Target {
    std::string url;
    NodeStatus status;
    uint32_t failure_count = 0;
    /// Of an etcd member that has answered its latest probe.
    std::string cluster_id;
  };
  /// By role and name.
  using Targets = std::map<std::pair<NodeRole, std::string>, Target>;

  /// Replaces `targets_` with the configured nodes and `members`, and keeps their results.
  void update_targets(const EtcdMembers& members);
  /// Returns the first etcd member that has answered its latest probe, or null.
  const Target* find_running_member() const;
  void probe_nodes();
  void send_request(HttpsClient& client, HttpsRequest request,
                    Callback<void(const HttpsResponse&)> on_done);
  static void handle_response(NodeRole role, Target& target, const HttpsResponse& response);

  LinuxLoop& loop_;
  const NodeConfig& config_;
  Targets targets_;
  HttpsClient etcd_client_;
  HttpsClient manager_client_;
  Timer timer_{loop_, [this] { probe_nodes(); }};
  Lifetime lifetime_;
};

}  // namespace flowdisk
