// Finds out whether a merge still has a disputed sector that this store has no later write of.
#pragma once

#include <vector>

#include "base/lifetime.h"
#include "server/server_context.h"
#include "server/sync/dispute_ledger.h"

namespace flowdisk {

class DisputeCheck {
 public:
  /// `on_done` gets true if every dispute has ended. It may destroy this object.
  DisputeCheck(const ServerContext& context, GroupId group, Callback<void(bool)> on_done);

 private:
  void load_next_range();
  void check_range(const Result<RangePin>& pin);

  const ServerContext context_;
  const DisputeLedger ledger_;
  std::vector<StoredRange> ranges_;
  Callback<void(bool)> on_done_;
  Timer step_timer_{context_.loop, [this] { load_next_range(); }};
  Lifetime lifetime_;
};

}  // namespace flowdisk
