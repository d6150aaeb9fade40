// Applies the acknowledged writes that a host sends again without their data, because a store may
// have been rolled back. A missing write becomes a lost marker, which `RepairQueue` repairs.
#pragma once

#include <memory>

#include "protocol/client.pb.h"
#include "server/requests/inbound_connection.h"
#include "server/server_context.h"

namespace flowdisk {

/// Answers an open request that has a `replay`. Fails if it is malformed.
Result<> answer_replay(const ServerContext& context,
                       const std::shared_ptr<InboundConnection>& connection,
                       const pb::OpenRequest& request);

}  // namespace flowdisk
