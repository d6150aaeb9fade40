#pragma once

#include <map>

#include "base/types.h"
#include "protocol/peer.pb.h"
#include "store/block_store.h"

namespace flowdisk {

/// What a `RollbackRepair` provides to the other services.
struct RollbackState {
  /// See `RollbackRepair::handle_offer`.
  Callback<bool(ServerId sender, const pb::GroupEpoch&, const Extent& offered)> handle_offer;
  /// When this server, as a complete member, last lacked an acknowledged write of each disk.
  std::map<DiskId, Time> detection_times;
};

}  // namespace flowdisk
