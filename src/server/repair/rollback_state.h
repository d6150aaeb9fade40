#pragma once

#include <map>
#include <string>

#include "base/types.h"
#include "protocol/client.pb.h"
#include "protocol/frame.h"
#include "protocol/peer.pb.h"
#include "store/block_store.h"

namespace flowdisk {

/// What the services that restore writes after a rollback share with the others.
struct RollbackState {
  /// See `RollbackRepair::handle_offer`.
  Callback<bool(ServerId sender, const pb::GroupEpoch&, const Extent& offered)> handle_offer;
  /// `IoService::check_request`, which authorizes every access of a host to a group's extents.
  Callback<IoStatus(const IoRequest&, const std::string& host_name)> check_request;
  /// `ConnectionTable::send_to_host`.
  Callback<void(const std::string& host_name, const pb::ClientMessage&)> send_to_host;
  /// When this server, as a complete member, last lacked an acknowledged write of each disk.
  std::map<DiskId, Time> detection_times;
  /// See `report_discarded_write`.
  std::map<DiskId, Time> discard_times;
};

}  // namespace flowdisk
