// What an edit of the cluster file means for a pool that runs. docs/operations.md has the
// procedures.
#pragma once

#include <set>

#include "config/cluster_config.h"

namespace flowdisk {

/// What the two cluster files do not show about the nodes.
struct NodeStates {
  /// These have a new key, and the pool refuses them until their restart.
  std::set<std::string> reissued_names;
  /// The servers, coordinators and hosts that the pool reports as down.
  std::set<std::string> down_names;
  /// Former servers that the pool no longer lists. It refuses their stores.
  std::set<std::string> removed_server_names;

  bool is_down(const std::string& name) const {
    return reissued_names.contains(name) || down_names.contains(name);
  }
};

/// Fails if a server's device lies in an etcd member's `state_directory`. Nodes still start with
/// such a file, which earlier releases generated.
Result<> check_device_locations(const ClusterConfig& cluster);
/// Fails if no procedure applies the edits to an existing pool.
Result<> check_edits(const ClusterConfig& previous, const ClusterConfig& current,
                     const std::vector<std::string>& reissued_names = {});
/// Returns what the operator must do once the files are generated, in order, one sentence each.
/// Each node that is down and has a step starts before the first `flowdisk wait`.
/// `removed_etcd_names` are former members, whose data has an identity that etcd refuses.
std::vector<std::string> list_edit_steps(const ClusterConfig& previous,
                                         const ClusterConfig& current,
                                         const std::set<std::string>& removed_etcd_names = {},
                                         const NodeStates& states = {});
/// Returns the step with which the etcd member `name` joins under a new identity.
std::string format_etcd_rejoin_step(const std::string& name);

}  // namespace flowdisk
