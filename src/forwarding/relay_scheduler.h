// Holds back surplus requests while a forwarder's network or CPU is the bottleneck. The hosts
// cannot do that for it: each of many hosts gets too few replies to control its share.
#pragma once

#include <list>

#include "qos/congestion_limiter.h"
#include "qos/device_scheduler.h"
#include "qos/surplus_ramp.h"
#include "runtime/event_loop.h"

namespace flowdisk {

/// Releases requests in the order of a server's scheduler: due ones at once, the others by weight.
class RelayScheduler {
 public:
  explicit RelayScheduler(EventLoop& loop);

  /// Runs `on_release` once, possibly inside this call. A request beyond the bound of the queue is
  /// released at once. `tag` may describe an invalid request.
  void submit(JobTag tag, Task on_release);
  void mark_overdue(DiskId disk, GroupId group) { scheduler_.mark_overdue(disk, group); }

 private:
  struct Entry : QueuedJob {
    Task on_release;
    std::list<Entry>::iterator position;
  };

  void release_requests();

  EventLoop& loop_;
  std::list<Entry> entries_;
  DeviceScheduler scheduler_;
  CongestionLimiter limiter_;
  SurplusRamp ramp_;
  Timer timer_{loop_, [this] { release_requests(); }};
};

}  // namespace flowdisk
