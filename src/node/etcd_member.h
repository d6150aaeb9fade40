// Runs the system's etcd program with the options that a node's configuration implies.
#pragma once

#include "config/cluster_config.h"

namespace flowdisk {

/// Lets the member's next start create a new, empty etcd cluster. Throws if the member has data.
/// `token` is new, and the same for all members. If it is empty, they agree on one when they start.
void allow_etcd_bootstrap(const NodeConfig& config, std::string_view token = {});

/// Replaces this process with etcd. A member without data that may not bootstrap has lost its log
/// and must not vote under its old identity, so it first waits until the others give it a new one.
[[noreturn]] void execute_etcd_member(const NodeConfig& config);

}  // namespace flowdisk
