#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "replication/hedge_budget.h"
#include "replication/replay_log.h"
#include "replication/server_link.h"

namespace flowdisk {

/// What the sessions of one host share.
struct PoolView {
  EventLoop& loop;
  ReplayLog replay_log;
  std::optional<pb::ClusterMap> map;
  /// Indexed by server. Covers every server of `map`. Any further link is closed.
  std::vector<std::unique_ptr<ServerLink>> links;
  /// Runs when a session owes the servers a watermark.
  Task on_watermark_owed;
  HedgeBudget hedge_budget;
};

}  // namespace flowdisk
