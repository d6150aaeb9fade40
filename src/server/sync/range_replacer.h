// Gives a few ranges of one group the newest state that other servers have, even if that is an
// older version or none.
#pragma once

#include <memory>
#include <vector>

#include "server/repair/lost_write_resolver.h"
#include "server/requests/merged_scan.h"

namespace flowdisk {

class RangeReplacer {
 public:
  struct Request {
    /// Without this server.
    MergeScope sources;
    std::vector<StoredRange> ranges;
    /// Evaluated at the log append, because a host may overwrite a range during its copy.
    Callback<bool(const Extent& local) const> is_replaceable;
    /// Otherwise a range that the sources have lost stays as it is.
    bool copies_losses = false;
    /// Leaves the ranges in which a source lacks a confirmed version to the synchronization,
    /// and offers each late write (server/repair/late_write_relay.h) before it is replaced.
    bool keeps_confirmed_versions = false;
  };

  /// `on_done` gets true once the result is durable, and false if a step failed and can be
  /// repeated. It may destroy the replacer.
  RangeReplacer(const ServerContext& context, PeerLinks& links, Request request,
                Callback<void(bool)> on_done);

 private:
  void replace_next_range();
  void load_extent(NewestExtent newest);
  /// Returns false once `newest` would replace no late write that a member has yet to pass on.
  bool offer_late_writes(const NewestExtent& newest);
  void copy_extent(const NewestExtent& newest);
  /// The lost write may never have been acknowledged, so an older version may replace it.
  void resolve_lost_write(Extent lost, ServerId holder);
  bool should_replace(const Extent& incoming, const Extent& local) const;
  void finish_extent(const Extent& extent, bool is_stored);
  void finish(bool is_replaced) { std::exchange(on_done_, nullptr)(is_replaced); }

  const ServerContext context_;
  PeerLinks& links_;
  Request request_;
  Callback<void(bool)> on_done_;
  /// Of the current extent.
  RangePin pin_;
  std::unique_ptr<RangeCopier> copier_;
  std::unique_ptr<LostWriteResolver> resolver_;
  /// For all ranges together.
  int read_error_count_ = 0;
  /// Of the current extent: the index of the member that gets the next offer, and the repetitions.
  int offer_index_ = 0;
  int offer_count_ = 0;
  Timer step_timer_{context_.loop, [this] { replace_next_range(); }};
  Lifetime lifetime_;
};

}  // namespace flowdisk
