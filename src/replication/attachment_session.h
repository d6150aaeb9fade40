// The session that a `pb::Attachment` authorizes.
#pragma once

#include "protocol/control.pb.h"
#include "replication/pool_client.h"

namespace flowdisk {

/// Leaves the counters, the predecessor and the callbacks to the caller.
inline SessionOptions make_session_options(const pb::Attachment& attachment) {
  SessionOptions options{.disk = attachment.disk(),
                         .attach_epoch = attachment.attach_epoch(),
                         .token = attachment.token()};
  options.renewed_attach_epoch = attachment.renewed_attach_epoch();
  options.view = attachment.view();
  options.first_layer = static_cast<LayerId>(attachment.first_layer());
  return options;
}

}  // namespace flowdisk
