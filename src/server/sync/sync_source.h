// Answers another server's requests for fences, cursors, changed ranges, extent lists and data.
#pragma once

#include <memory>

#include "protocol/peer.pb.h"
#include "server/requests/inbound_connection.h"
#include "server/server_context.h"

namespace flowdisk {

/// Fails if the request is malformed. Every reply describes durable state.
Result<> answer_sync_request(const ServerContext& context,
                             const std::shared_ptr<InboundConnection>& connection,
                             const pb::SyncRequest& request);

}  // namespace flowdisk
