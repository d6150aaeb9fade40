#pragma once

#include "protocol/control.pb.h"
#include "server/server_context.h"

namespace flowdisk {

/// Returns the answer to `request`. It reads only the store's counters.
pb::ControlMessage count_stored_space(const ServerContext& context,
                                      const pb::StoredSpaceRequest& request);

}  // namespace flowdisk
