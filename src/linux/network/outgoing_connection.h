#pragma once

#include <memory>
#include <string>

#include "linux/network/network_context.h"

namespace flowdisk {

/// Resolves `address`, connects to the first of its IP addresses that accepts, and authenticates.
std::unique_ptr<Connection> create_outgoing_connection(NetworkContext& context, std::string address,
                                                       Identity expected_peer, bool is_encrypted);

}  // namespace flowdisk
