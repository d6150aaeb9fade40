// A failed snapshot may have raised its disk's top layer. The layer beneath then keeps every sector
// that the disk overwrites, because only sealed layers are released. The servers report such disks,
// and this seals them without a snapshot.
#pragma once

#include <absl/container/btree_map.h>

#include "base/error.h"
#include "protocol/control.pb.h"
#include "runtime/event_loop.h"

namespace flowdisk {

struct LeaderState;

class AbandonedLayerSealer {
 public:
  explicit AbandonedLayerSealer(LeaderState& state) : state_(state) {}

  void handle_report(const pb::ServerReport& report);

 private:
  struct Backoff {
    Duration delay{};
    Time retry_time;
  };

  void finish_attempt(DiskId disk, const Result<size_t>& result);

  LeaderState& state_;
  /// Of the disks whose latest attempt has failed or is running.
  absl::btree_map<DiskId, Backoff> backoffs_;
  size_t running_count_ = 0;
};

}  // namespace flowdisk
