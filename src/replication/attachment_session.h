// The session that a `pb::Attachment` authorizes.
#pragma once

#include "protocol/control.pb.h"
#include "protocol/layer_table.h"
#include "replication/pool_client.h"

namespace flowdisk {

inline DiskPlacement get_placement(const pb::Attachment& attachment) {
  return {.seed = get_placement_seed(attachment.disk(), attachment.view()),
          .group_set = attachment.group_set()};
}

/// Leaves the counters, the predecessor and the callbacks to the caller.
inline SessionOptions make_session_options(const pb::Attachment& attachment) {
  SessionOptions options{.disk = attachment.disk(),
                         .placement = get_placement(attachment),
                         .attach_epoch = attachment.attach_epoch(),
                         .token = attachment.token()};
  options.view = attachment.view();
  options.first_layer = static_cast<LayerId>(attachment.first_layer());
  return options;
}

}  // namespace flowdisk
