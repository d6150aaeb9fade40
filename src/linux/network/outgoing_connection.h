#pragma once

#include <memory>
#include <string>

#include "linux/network/network_context.h"

namespace flowdisk {

/// Resolves `address`, connects to the first of its IP addresses that accepts, and authenticates.
/// The attempts overlap, so an address that drops packets only delays the connection.
std::unique_ptr<Connection> create_outgoing_connection(NetworkContext& context, std::string address,
                                                       Identity expected_peer, bool is_encrypted);

}  // namespace flowdisk
