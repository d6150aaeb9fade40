// Passes a write in doubt that an uncompared server offers to the disk's owner, if a later session
// has fenced it. Only that host knows whether the write may still take effect. See
// replication/late_write_filter.h.
#pragma once

#include <map>

#include "server/sync/range_copier.h"

namespace flowdisk {

class LateWriteRelay {
 public:
  LateWriteRelay(const ServerContext& context, PeerLinks& links)
      : context_(context), links_(links) {}

  /// Sends each write once. Returns true if `source` must keep `write`, and repeat its offer.
  bool relay_write(const CopySource& source, const Extent& write);

 private:
  using Key = std::pair<StoredRange, Version>;

  void send_write(GroupId group, const Extent& write, const Buffer& data);
  void forget_finished_writes();

  const ServerContext context_;
  PeerLinks& links_;
  /// The value is true while the data is being fetched.
  std::map<Key, bool> writes_;
  size_t fetch_count_ = 0;
  Timer expiry_timer_{context_.loop, [this] { forget_finished_writes(); }};
  Lifetime lifetime_;
};

}  // namespace flowdisk
