// Finds out whether a group's members need a sector of this server's copy.
#pragma once

#include <vector>

#include "server/membership/peer_links.h"

namespace flowdisk {

/// Scans the durable extents of every member for a lost one whose version this store has. The
/// destructor cancels the check.
class RedundancyCheck {
 public:
  /// `on_done` gets true if no member needs the copy, and false if one does or has not answered. It
  /// may destroy the check.
  RedundancyCheck(const ServerContext& context, PeerLinks& links, GroupId group,
                  Callback<void(bool)> on_done);

  bool is_outdated() const { return get_group().epoch() != group_epoch_; }

 private:
  const pb::Group& get_group() const { return context_.maps.get_map().groups(group_); }
  void scan_page();
  void handle_page(const pb::SyncReply& reply);
  void finish_page(ExtentKey page_end, bool is_redundant);
  /// Pinned.
  bool may_repair(const Extent& lost) const;

  const ServerContext context_;
  PeerLinks& links_;
  const GroupId group_;
  const Epoch group_epoch_ = get_group().epoch();
  Callback<void(bool)> on_done_;
  /// The last one is being scanned.
  std::vector<ServerId> members_;
  ExtentKey page_start_;
  Lifetime lifetime_;
};

}  // namespace flowdisk
