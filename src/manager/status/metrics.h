#pragma once

#include <string>

#include "manager/leader_state.h"

namespace flowdisk {

/// Returns the Prometheus text exposition. `state` is null on a follower.
std::string render_metrics(const LeaderState* state);

}  // namespace flowdisk
