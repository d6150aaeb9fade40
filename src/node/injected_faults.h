// The fault controls of a node in a test cluster. They are kept in a file, so that they outlast a
// restart of the node, as a slow device or a cut cable would.
#pragma once

#include <map>

#include "config/cluster_config.h"
#include "linux/network/path_fault_network.h"

namespace flowdisk {

struct InjectedFaults {
  double device_speed = 1;
  /// By path index. Entries are removed all at once.
  std::map<uint32_t, PathFault> cut_paths;
};

InjectedFaults load_injected_faults(const NodeConfig& config);
void save_injected_faults(const NodeConfig& config, const InjectedFaults& faults);

/// For each connection to this Unix socket, the node applies the saved faults and then closes it.
Path get_control_socket_path(const NodeConfig& config);

}  // namespace flowdisk
