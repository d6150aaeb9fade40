// Decides for how long a host that has lost a disk may still hand over its replay log. The next
// owner applies that log, so this is the last of the host's write access. See
// journal/ACCESS-1-replay-log-of-a-former-owner.md.
#pragma once

#include <absl/container/btree_map.h>

#include "manager/catalog/catalog.h"
#include "manager/leadership.h"

namespace flowdisk {

class PoolMonitor;

/// The value is a decimal revision. The windows of the disk records up to it are closed.
inline constexpr std::string_view kClosedHandoversKey = "/flowdisk/closed-handovers";

class HandoverWindow {
 public:
  /// `closed_revision` is the value of `kClosedHandoversKey`, or 0.
  HandoverWindow(EventLoop& loop, Leadership& leadership, Catalog& catalog, const PoolMonitor& pool,
                 uint64_t closed_revision);

  /// Returns true from the loss of `disk` by `host` until the pool has been settled for 5 to 10 s.
  bool is_open(DiskId disk, const std::string& host) const {
    return windows_.contains({disk, host});
  }
  /// Returns the hosts with an open window for `disk`.
  std::vector<std::string> list_hosts(DiskId disk) const;
  /// `host` has reported that it has closed its export under `attach_epoch`.
  void handle_release(DiskId disk, const std::string& host, uint32_t attach_epoch);
  /// Returns true if the window is open, and this leader has had that report.
  bool is_released(DiskId disk, const std::string& host) const;
  /// Returns the number of the current period, which closes as a window that opens now would.
  uint64_t track_period();
  bool is_period_closed(uint64_t period_number) const { return period_number + 1 < period_number_; }

 private:
  /// A disk and the host that has lost it.
  using Loss = std::pair<DiskId, std::string>;
  struct Window {
    uint64_t period_number = 0;
    /// Of the lost export, or 0 if that is unknown.
    uint32_t attach_epoch = 0;
    bool is_released = false;
  };
  /// The changes between two calls of `close_previous_period`.
  struct Period {
    /// Of the records that name a previous host.
    uint64_t max_revision = 0;
    bool is_tracked = false;

    bool is_empty() const { return max_revision == 0 && !is_tracked; }
  };

  void handle_change(const pb::DiskRecord* before, const pb::DiskRecord* after);
  /// Returns true if etcd records each server's position, and no group may lack a write.
  bool is_pool_settled() const;
  void handle_tick();
  void close_previous_period();

  EventLoop& loop_;
  Leadership& leadership_;
  const PoolMonitor& pool_;
  uint64_t closed_revision_;
  absl::btree_map<Loss, Window> windows_;
  /// Of `current_`.
  uint64_t period_number_ = 0;
  Period current_;
  Period previous_;
  /// Consecutive, in the current period.
  int settled_tick_count_ = 0;
  bool is_committing_ = false;
  Timer tick_timer_{loop_, [this] { handle_tick(); }};
  Lifetime lifetime_;
};

}  // namespace flowdisk
