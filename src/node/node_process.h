// Runs a role on the Linux runtime.
#pragma once

#include "config/cluster_config.h"

namespace flowdisk {

/// Returns after SIGTERM or SIGINT. Throws `Failure` if the node cannot start or continue.
void run_node(const NodeConfig& config);

}  // namespace flowdisk
