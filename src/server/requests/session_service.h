// Answers the hosts' messages other than I/O: opens, pings and map requests.
#pragma once

#include <memory>

#include "protocol/client.pb.h"
#include "server/health/peer_monitor.h"
#include "server/membership/epoch_activator.h"
#include "server/requests/inbound_connection.h"
#include "server/server_context.h"

namespace flowdisk {

/// Fails if the peer may not send `message`.
Result<> answer_client_message(const ServerContext& context, const PeerMonitor& monitor,
                               EpochActivator& activator,
                               const std::shared_ptr<InboundConnection>& connection,
                               const pb::ClientMessage& message);

pb::ClientMessage create_notice(const ServerContext& context);

}  // namespace flowdisk
