// Decides how an etcd member without data enters a cluster. Both functions block until it can.
#pragma once

#include <string>

#include "node/etcd_peers.h"

namespace flowdisk {

struct EtcdAdmission {
  EtcdMembers members;
  /// Of the cluster to create. Empty if the cluster exists.
  std::string token;
};

/// Agrees on a new token with a majority of the members, or joins the cluster that they have
/// created.
EtcdAdmission create_or_join_cluster(const NodeConfig& config);
/// Obtains a new identity from a quorum of the other members.
EtcdAdmission join_running_cluster(const NodeConfig& config);

}  // namespace flowdisk
