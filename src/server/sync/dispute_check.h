// Finds out whether a merge still has a disputed sector that this store has no later write of.
#pragma once

#include "base/lifetime.h"
#include "server/server_context.h"
#include "server/sync/dispute_ledger.h"

namespace flowdisk {

/// Valid for one group epoch and one content of the ledger, within which no dispute reopens.
class DisputeCheck {
 public:
  /// `on_ended` runs when a check that needed device reads has found no dispute.
  DisputeCheck(const ServerContext& context, GroupId group, Task on_ended)
      : context_(context), ledger_(context.store, group), on_ended_(std::move(on_ended)) {}

  /// Returns false while a dispute is open, or while the index is read to find that out.
  bool have_disputes_ended();

 private:
  const ServerContext context_;
  const DisputeLedger ledger_;
  Task on_ended_;
  bool is_running_ = false;
  bool has_ended_ = false;
  Lifetime lifetime_;
};

}  // namespace flowdisk
