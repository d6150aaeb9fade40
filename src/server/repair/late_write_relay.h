// Passes a write in doubt that an uncompared server offers to the disk's owner, if a later session
// has fenced it. Only that host knows whether the write may still take effect. See
// replication/late_write_filter.h.
#pragma once

#include <map>
#include <vector>

#include "server/sync/range_copier.h"

namespace flowdisk {

class LateWriteRelay {
 public:
  LateWriteRelay(const ServerContext& context, PeerLinks& links)
      : context_(context), links_(links) {}

  void handle_map();
  /// Precedes the restoration of `write`, which may be later than a late write of its sectors.
  void forget_doubts(GroupId group, const Extent& write);
  /// Pinned in all layers. Returns true if `source` must keep `offered`, and repeat its offer.
  bool handle_offer(const CopySource& source, Extent offered);

 private:
  using Key = std::pair<StoredRange, Version>;

  /// Returns the parts of `write` in which the owner's repair may have rewritten an older version.
  std::vector<ByteRange> list_repaired_ranges(GroupId group, const Extent& write) const;
  /// Sends each write once. Returns true while that takes, and at its first call.
  bool relay_write(const CopySource& source, const Extent& write);
  void send_write(GroupId group, const Extent& write, const Buffer& data);
  void forget_finished_writes();

  const ServerContext context_;
  PeerLinks& links_;
  /// For each group with an uncompared server: the extents that were in doubt when this server
  /// became a complete member, or the group got that server.
  std::map<GroupId, std::vector<Extent>> initial_doubts_;
  /// The value is true while the data is being fetched.
  std::map<Key, bool> writes_;
  size_t fetch_count_ = 0;
  Timer expiry_timer_{context_.loop, [this] { forget_finished_writes(); }};
  Lifetime lifetime_;
};

}  // namespace flowdisk
