// Reports the disks that a rolled-back store has served without acknowledged writes.
#pragma once

#include "manager/leader_state.h"

namespace flowdisk {

/// Precedes `PoolMonitor::handle_report`, because it skips the disks of the previous report.
void add_rollback_events(LeaderState& state, const std::string& server_name,
                         const pb::ServerReport& report);
void add_rollback_problem(const LeaderState& state, ServerId server,
                          std::vector<std::string>& problems);

}  // namespace flowdisk
