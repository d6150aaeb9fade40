// Writes the dispute ledger of a merge. It runs on the merge's base, after that has copied the
// fences of the other servers, and before the merge starts.
#pragma once

#include <deque>
#include <vector>

#include "base/lifetime.h"
#include "server/requests/merged_scan.h"
#include "server/sync/dispute_ledger.h"

namespace flowdisk {

class DisputeFinder {
 public:
  /// `on_done` gets true once the ledger is durable, and false if a step failed and can be
  /// repeated. It may destroy the finder.
  DisputeFinder(const ServerContext& context, PeerLinks& links, MergeScope scope,
                Callback<void(bool)> on_done);

 private:
  void start();
  void list_candidates(ServerId server, ExtentKey start);
  void add_candidate(const Extent& extent);
  void check_candidates();
  void handle_scan(StoredRange candidate, const std::vector<NewestExtent>& extents);
  bool is_superseded_and_unconfirmed(const Extent& extent) const;
  void finish(bool is_written) { std::exchange(on_done_, nullptr)(is_written); }

  const ServerContext context_;
  PeerLinks& links_;
  const MergeScope scope_;
  Callback<void(bool)> on_done_;
  DisputeLedger ledger_{context_.store, scope_.group};
  std::deque<StoredRange> candidates_;
  std::vector<Dispute> disputes_;
  size_t pending_count_ = 0;
  Timer start_timer_{context_.loop, [this] { start(); }};
  Lifetime lifetime_;
};

}  // namespace flowdisk
