// Holds the sectors in doubt that no member could read during the in-doubt repair. Their copies may
// differ and become readable again, so a client reads none of them before this session has written
// it. No layer is frozen meanwhile, so every later snapshot sees that write.
#pragma once

#include <map>
#include <utility>

#include "replication/replicator.h"

namespace flowdisk {

class DeferredRepair {
 public:
  DeferredRepair(EventLoop& loop, Replicator& replicator) : loop_(loop), replicator_(replicator) {}

  /// `offset` is plain.
  void add_sector(GroupId group, uint64_t offset, LayerId layer);
  size_t get_sector_count() const { return sectors_.size(); }
  bool overlaps(const Striping::Location& location) const;
  /// Makes the success of `write` end the repair of its sectors.
  void track_write(Fragment& write);
  /// Rewrites the deferred sectors of `read`, and then passes it to `resubmit`. While they are
  /// unreadable, it waits or fails as `read` would.
  void repair_before_read(Fragment read, Callback<void(Fragment)> resubmit);

 private:
  using Sector = std::pair<GroupId, uint64_t>;

  void retry_next_sector();
  /// `data` is the result of a read of `location`. It skips the sectors with a write in flight.
  void rewrite_sectors(const Striping::Location& location, const Buffer& data,
                       Callback<void(IoResult)> on_done);

  EventLoop& loop_;
  Replicator& replicator_;
  /// With the highest layer in which each is in doubt.
  std::map<Sector, LayerId> sectors_;
  /// The retries pass over `sectors_` one at a time.
  Sector retry_position_;
  bool is_retrying_ = false;
  Timer retry_timer_{loop_, [this] { retry_next_sector(); }};
};

}  // namespace flowdisk
