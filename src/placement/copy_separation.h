// Separates the copies of groups whose home servers are on one machine. Release 0.1.0 placed groups
// without regard to machines.
#pragma once

#include <optional>
#include <vector>

#include "placement/space_balance.h"

namespace flowdisk {

/// Gives each such group one home on another machine that has room for it, as a planned move.
/// Returns nothing if no group can move, or while another move or a rebuild is in progress.
/// `spaces` is indexed by server.
std::optional<pb::ClusterMap> separate_copies(const pb::ClusterMap& map,
                                              std::vector<ServerSpace> spaces);

}  // namespace flowdisk
